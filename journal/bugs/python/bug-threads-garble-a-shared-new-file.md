# Threads garbled a new file that they shared

**Found** by an independent test of the connectors. Four threads wrote whole records to one binary file of fsspec. It was stored with no error, but had some records twice and lacked others.

**Cause.** The file has a buffer of its own, which had no lock. Python's binary files have one.

**Fix.** Each call takes the file's lock, as does the commit.

**Cost.** A lock and a `getpid` for each call.

**Test.** `test_a_write_waits_for_another_threads_write_to_the_same_file`
