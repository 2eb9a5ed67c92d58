# One unreadable manifest stopped a whole listing

**How it showed.** With the three holders of one chunk of 261 bytes dead and the majority intact, `ls`, `ls --missing`, `get -r`, Python's `list` and S3 listed nothing.

**Cause.** A listing reads every chunk of a manifest's size to learn the file's size and digest, and the first failure ended it.

**Fix.** Such a file is an `Entry::Unreadable`, which has no size to be taken for the file's. A page's manifests are read 64 at once, so several that are out of reach share one timeout. `ls --missing` reads none for its names.
`retire` still stops at one, since it may need the parts that are to go.

An ID that `recover` withholds, or whose bytes are disputed, is unreadable too. Its record has size 0, and at first it was listed as an empty file.

S3 has no word for an unknown size. These were weighed by reading, and only the last two were tried:

| The entry has | A client then |
|---|---|
| no place in the listing | deletes its own copy, if it mirrors |
| no size, or -1 | fails on the whole listing, or takes the object for empty |
| a size above any file's | cuts nothing, but may reserve that much memory or disk |
| the chunk's size, and an ETag that nothing matches | believes the size. `rclone sync --min-size 1M` deleted its copy of a 66 MiB file, and exited 0. Plain `rclone sync` and `aws s3 sync` failed, and kept theirs |
| **the listing gives the keys before it, and then 503** | waits or fails, or goes on with `start-after` |

The cost is that a sync through S3 does not get past such a file while it stays unreadable. `get -r` does.

**Test.** `python/tests/test_unreadable_files.py`, and `a_rivals_copy_is_kept_and_unavailable_until_the_operator_adopts_it`. Each was seen to fail before its fix.
