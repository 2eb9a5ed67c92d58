# A restart failed a sound disk

**Found by** independent tests of the store and of recovery.

**How it showed.** After `kill -9` under load, in 2 of 27 tries, the next start logged `journal-N was removed or cut short` and took no more writes.

**Cause.** The start writes the last batch again. If that ended a file, the file stayed open. The checkpoint that was due removed it, and the first append took an open file with no name for damage. Only `append` closed spent files. The simulated disk hid this, since a removed file kept its size there.

**Fix.** The one function that writes pages closes spent files, which also covers written-off and mended pages. The simulated disk now tells a removed file as a real one does.

**Test.** `a_store_that_stopped_at_the_end_of_a_journal_file_takes_writes_again`. `so_it_does_on_a_hard_disk` has its 24 seeds again, which passed before the fix too.
