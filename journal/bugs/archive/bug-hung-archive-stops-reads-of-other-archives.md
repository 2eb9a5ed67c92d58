# A hung archive stopped reads of the others

Found by an independent test of the archive.

**How it showed.** After 32 reads of a hung folder, the client read no other folder.

**Cause.** All shared 32 threads, and a read that timed out kept its own.

**Fix.** Each place has its own threads, turns and memory.

**Test.** `a_folder_that_hangs_takes_few_threads_however_often_it_is_opened`
