# A sound hard disk was failed as hung

**Found by** an independent test of the store.

**How it showed.** A disk that verified its copies after its index was rebuilt, and finished several reads a second, was dropped after 60 s.

**Cause.** The server times its oldest job. The arm sorted up to 16,384 reads by place, so the oldest could be the last.

**Fix.** After each 200 ms of reading, the oldest read goes out of order. Short sweeps would have cost a seek for nearly every small read. To count any finished job as progress would have hidden a thread that hangs beside the arm.

**Cost and limits.** Up to two more seeks in 200 ms of reading, or about 8%, by arithmetic. None if the reads came in order.

**Test.** `the_oldest_read_does_not_wait_for_a_long_sweep`.
