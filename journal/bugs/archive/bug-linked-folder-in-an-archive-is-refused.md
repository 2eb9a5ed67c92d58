# An archive with a linked folder took no more runs

Found by an independent test of recovery and archives.

**How it showed.** `tape/mx` was moved to another volume, and a symbolic link was left. `archive mx/2 tape` exited 4 for files that it had just written. So did `archived verify` of a run that was evicted there.

**Cause.** Every verification refused linked folders as well as [linked files](bug-archive-takes-a-link-for-a-copy.md), since a linked folder can be the scratch folder from which the run was put.

**Fix.** That danger is in taking a file that is there already for a copy, so only that is refused. `archive` does not begin in a linked folder that has files but has never had the run's archive. Through a link within the run's folder, it takes only files that the recorded archive lists. Verification follows linked folders.

**Cost.** An `archive` that was stopped while it wrote through a link within the run's own folder needs those files removed. The first archive of an outer run whose folder is linked and holds inner runs takes one `mkdir`, which the error names.
An archive that an earlier release made through a link to scratch passes verification.

**Test.** `a_linked_folder_may_hold_an_archive_but_lends_it_no_file`, `scripts/repro/archive/linked-folder-in-an-archive-is-refused`
