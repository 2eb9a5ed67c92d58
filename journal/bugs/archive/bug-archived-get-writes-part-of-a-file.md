# `archived get` wrote part of a file

Found by an independent test of the archive.

**How it showed.** It wrote 64 of 66 MiB, and then exited 4.

**Cause.** Each part was written as soon as it was verified.

**Fix.** All parts are verified first.

**Cost and limits.** The file is read twice.

**Test.** `archived_get_writes_nothing_of_a_file_whose_last_part_is_damaged`
