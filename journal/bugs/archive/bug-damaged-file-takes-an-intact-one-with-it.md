# A damaged file took an intact one with it

Found by an independent test of archives.

**How it showed.** Two large files had a part in common. With the first lost, the second was `unavailable`.

**Cause.** Only a part's first entry was read.

**Fix.** Each is tried.

**Test.** `scripts/repro/archive/damaged-file-takes-an-intact-one-with-it`
