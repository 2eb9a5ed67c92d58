# An archive was made beneath a missing mount

Found by an independent test of suspected faults.

**How it showed.** With the file system away, `archive` and `evict` succeeded. The mount then hid the only copy.

**Cause.** `archive` made any folder that it lacked.

**Fix.** A folder gets a mark. Without it, `archive` looks for the archives that the log has recorded there, and refuses if none is found, if `/etc/fstab` shows a missing mount, or if the folder would be made in a bare mount point. No object is begun once the mark is gone. Demanding that the folder exists would break every script that leaves that to `archive`.

**Test.** `no_archive_is_made_beneath_a_missing_mount`, `a_folder_whose_file_system_has_gone_takes_no_object`

**Cost and limits.** The first archive in a folder asks the log about every archived run. A mount point that is itself `DEST`, is not listed and has never served is not noticed, nor is a volatile file system.
