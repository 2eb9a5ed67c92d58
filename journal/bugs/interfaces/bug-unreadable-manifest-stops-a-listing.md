# One unreadable manifest stopped a whole listing

**How it showed.** With the three holders of one chunk of 261 bytes dead and the majority intact, `ls`, `ls --missing`, `get -r`, Python's `list` and S3 listed nothing.

**Cause.** A listing reads every chunk of a manifest's size to learn the file's size and digest, and the first failure ended it.

**Fix.** Such a file is an `Entry::Unreadable`, which has no size to be taken for the file's. A page's manifests are read 64 at once, so several that are out of reach share one timeout. `ls --missing` reads none for its names.
`retire` still stops at one, since it may need the parts that are to go.

S3 has no word for an unknown size. These were weighed by reading, and only the last was tried:

| The entry has | A client then |
|---|---|
| no place in the listing | deletes its own copy, if it mirrors |
| no size, or -1 | fails on the whole listing, or takes the object for empty |
| the chunk's size and digest | is right for a plain chunk, and may cut a large file short |
| **the chunk's size, and an ETag that nothing matches** | reads the whole object or fails. s3fs raises `FileExpired` |

A client that reads only as many bytes as an old listing showed, with no condition, would still cut a large file short.

**Test.** `python/tests/test_unreadable_files.py`. All five were seen to fail before the fix.
