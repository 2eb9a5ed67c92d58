# A retired file without its parts stopped `archived unpack`

Found by an independent test of the fixes for archives.

**How it showed.** A retired inner run's folder was deleted from the archive, and `archive` ran again. `archived unpack` then stopped at one of that run's large files, before the sound files.

**Cause.** `take_retired` dropped the parts that it could not read, but kept the file that names them. And `unpack` ended at the first file that it could not read, whatever the reason.

**Fix.** A retired file with no part left is dropped. One that still has a part keeps it. `unpack` names a damaged or missing file, goes on, and exits 4.

**Test.** `a_retired_file_whose_bytes_were_deleted_leaves_the_archive_altogether`, `unpacking_goes_on_past_a_damaged_or_missing_file_and_then_fails`
