# An S3 read got 503 as a cut began, though its holder was in reach

Found by the outside check's `partitions`, on a new seed: 3 of 1,409 such reads.

**Cause.** A majority had located the object, so the read demanded a majority's word on its metadata too. The cut came between the two.

**Fix.** If the metadata cannot be read and the majority has gone, the read goes on [as one in a minority does](bug-s3-part-read-fails-in-a-minority.md).

**Cost.** One more lookup after a failed read of metadata.

**Test.** `scripts/repro/interfaces/s3-as-a-cut-begins`. It needs luck: its reads failed in 1 of 3 runs without the fix, and in none of 5 with it.
