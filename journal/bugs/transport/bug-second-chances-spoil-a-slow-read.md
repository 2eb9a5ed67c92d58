# Second chances spoil a slow read (open)

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** On a slow link, 13 of 54 reads that had 10 to 15% of their timeout to spare ended as `busy`.

**Cause.** By reading, holders that were outrun are asked again, and share the reader's link. That came with the fix for reads that stayed with a crawling holder. Before the fixes of reads, 12 of 12 failed.

**Fix.** Open. No fix has been tried.

**Test.** `scripts/repro/second-chances-spoil-a-slow-read` is expected to fail.
