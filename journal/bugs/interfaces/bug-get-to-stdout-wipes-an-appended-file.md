# `get -o /dev/stdout >> FILE` wiped the file

Found by an independent test of the clients and connectors.

## How it showed

It exited 0, and the file held only the last chunk.

## Cause

The path was opened anew, at position 0, and the file was cut at the end.

## Fix

The process's own descriptor is duplicated. The file is cut only if that was at its start and does not append.

## Test

`test_a_descriptor_is_written_where_its_holder_would_write` in `python/tests/test_output_folder.py`. The unit test of descriptors had relied on the position not moving, and now rewinds.
