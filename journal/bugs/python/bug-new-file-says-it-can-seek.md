# A new file says that it can seek

## How it showed

Found by an independent test of the fixes for Python. Outside a transaction, a new file's `seekable()` is true until its first byte. A writer that relies on that gets `UnsupportedOperation` from `seek`, and stores nothing.

## Cause

Python's text wrapper writes UTF-16's byte order mark only to a file that says so.

## Fix

An empty file that is asked moves to `$TMPDIR`, where it can seek, and is uploaded when it is closed. Saying no would silently drop that mark wherever a library adds its own wrapper.

Such a file needs room there, as does one under a library's own text wrapper. The driver's text files are still streamed.

## Test

`test_a_file_that_says_it_can_seek_can`, and `scripts/repro/python/new-file-says-it-can-seek`.
