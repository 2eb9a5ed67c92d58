# A hung archive stopped every rule of `tier`

Found by an independent test of the archive.

**How it showed.** After 512 evictions had timed out, no rule went on.

**Cause.** Each left a thread behind.

**Fix.** A folder's path has 64 permits for the whole process, and the blocked thread holds one. A bound for each `Store` would fail, since each try opens a new one.

**Test.** `a_folder_that_hangs_takes_few_threads_however_often_it_is_opened`
