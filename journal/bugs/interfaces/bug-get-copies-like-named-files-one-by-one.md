# `get -r` copied like-named files one by one

**How it showed.** A Zarr array took 6 to 7 times as long as other files from a bucket 20 ms away.

**Cause.** The lock that keeps two spellings from one file was picked by the last name alone.

**Fix.** The folder is part of its key, unless the path passes a link.

**Test.** `scripts/repro/interfaces/get-of-a-run-copies-like-named-files-one-by-one`
