# A compressed file was never stored

## How it showed

Found by an independent test of the Python package. `with fs.open(path, "wb", compression="gzip")` ended well and stored nothing.

## Cause

The codec does not close the file beneath it, which was then dropped as unclosed.

## Fix

The codec lies between two of our `NewFile`s, and the outer one commits. Overriding `open` was the first attempt, but `fsspec.open` adds the codec past the driver. So the entries of fsspec's table of codecs are wrapped, and pass other drivers' files through.

## Cost

A gzip header has no time, so that a retry has the same bytes.

## Test

`test_a_closed_file_is_stored_and_may_be_written_again` in python/tests/test_fsspec_endings.py.
