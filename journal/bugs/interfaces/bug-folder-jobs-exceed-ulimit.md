# `put` of a folder panicked under limits that f7c1d65 had fitted

**How it showed.** With 70 files of 2 MB, it panicked under a limit of 40 threads or of 4 GB of addresses, and failed under one of 64 open files.

**Cause.** 0e81e622 raised the jobs from 16 to 64, going by memory alone. Each has a file and a thread, and a thread that could not start was a panic.

**Fix.** The default also follows the limits on open files and addresses. The calling thread takes one job, and the others go to as many threads as start.

**Test.** `a_folder_is_written_with_the_threads_and_descriptors_that_there_are` in crates/cli/tests/end_to_end/files.rs.
