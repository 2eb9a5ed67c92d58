# `get -o /dev/stdout >> FILE` wiped the file

Found by an independent test of the clients and connectors.

## How it showed

It exited 0, and the file held only the last chunk.

## Cause

The path was opened anew, at position 0, and the file was cut at the end.

## Fix

A descriptor [that collects output](bug-download-to-a-descriptor-appends.md) is duplicated, and its file is never cut.

## Test

`test_a_descriptor_is_written_where_its_holder_would_write` in `python/tests/test_output_folder.py`.
