# `evict` verified the page cache

Found by an independent test of what the code assumes of devices and services.

**How it showed.** A byte was bad on the disk where two spans of a pack meet, or in a mapped file. `evict` freed the run.

**Cause.** `POSIX_FADV_DONTNEED` drops neither partial pages nor mapped ones.

**Fix.** The read is direct, and the whole file is dropped from the cache first.

**Cost and limits.** `a_range_within_one_cached_page_is_read_from_the_device`

**Test.** Where direct reads are refused, mapped pages are still read from memory.
