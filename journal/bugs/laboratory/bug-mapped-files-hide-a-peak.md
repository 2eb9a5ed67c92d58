# On tmpfs, `bench` can report the wrong peak of a server's memory

**Cause.** 1e8c86e1 took the mapped files at the end of a run from the kernel's peak, which may be of another moment. As mappings grow, that gives the memory in use at the end, and hides an earlier peak.
If they shrink, it counts them as memory. Only `server_rss_mib_max` was touched, in runs on tmpfs in which files were mapped.

**Fix.** The servers are read in turn during the run, 80 a second. Once one has mapped a file, its highest reading counts, so a brief peak can still be missed.
The test is `mapped_files_neither_hide_a_peak_of_memory_nor_pass_for_one`.
