# A new file says that it can seek (open)

## How it showed

Found by an independent test of the fixes for Python. Outside a transaction, a new file's `seekable()` is true until its first byte. A writer that relies on that gets `UnsupportedOperation` from `seek`, and stores nothing.

## Cause

Python's text wrapper writes UTF-16's byte order mark only to a file that says so.

## Fix

Open, and none was tried. Saying no would silently drop that mark wherever a library adds its own wrapper.

## Test

`scripts/repro/new-file-says-it-can-seek` is expected to fail.
