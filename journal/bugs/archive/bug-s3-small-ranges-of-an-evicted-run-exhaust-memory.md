# Small ranges of an evicted run took gigabytes

Found by an independent test of the gateway.

**How it showed.** 32 reads of 4 KiB grew the gateway to over 1.2 GB.

**Cause.** A range is verified with its whole chunk, and reads were bounded by number alone.

**Fix.** Each place has 128 MiB for the reads under way.

**Test.** `a_range_waits_for_the_memory_of_its_whole_chunk`
