# A closed pipe made a failed `get -r` exit 0

Found by an independent test of the command line.

## How it showed

It left a file out, and the reader of its output had gone.

## Cause

Every write to a closed standard output ended its command as a success.

## Fix

A report that nobody reads ends nothing. Only commands whose output is their work, such as `follow`, still end there.

## Test

`test_a_closed_pipe_does_not_hide_a_failure` in `python/tests/test_output_folder.py`.
