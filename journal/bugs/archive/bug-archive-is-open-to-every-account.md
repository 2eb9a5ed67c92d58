# An archive was open to every account

Found by a reading of the guide and the code.

**How it showed.** Under the usual umask, anyone on the host read every proposal's data.

**Cause.** Files were made with mode 666, and folders with 777.

**Fix.** They get the mode of the archive's mark, which starts as 700. So one `chmod` opens a place for `archive` and every `tier`.

**Cost and limits.** `an_archive_is_private_until_its_mark_is_opened`

**Test.** Readers under other accounts need that step. Older files keep their modes.
