# An archive with a linked folder takes no more runs (open)

Found by an independent test of recovery and archives.

**How it shows.** `tape/mx` is moved to another volume, and a symbolic link is left. `archive mx/2 tape` exits 4 for files that it has just written. So does `archived verify` of a run that was evicted there. Naming the real path works only if the link's target is also called `mx`.

**Cause.** `Folder::read` in `crates/archive/src/store/folder.rs` refuses linked folders as well as [linked files](bug-archive-takes-a-link-for-a-copy.md).

**No fix has been tried.** A linked folder can also be the scratch folder from which the run was put.

**Test.** `scripts/repro/linked-folder-in-an-archive-is-refused` is expected to fail.
