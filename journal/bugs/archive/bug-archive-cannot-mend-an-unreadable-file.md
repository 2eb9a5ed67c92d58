# `archive` could not mend a file that gave EIO

Found by an independent test of archives.

**How it showed.** It exited 4 until the file was deleted by hand.

**Cause.** Only wrong bytes counted as damage.

**Fix.** The archive's own file is written again after such an error. A retired chunk is left out only if it fails twice while the manifest can be read, since a link that is down gives EIO too.

**Test.** `scripts/repro/archive/archive-cannot-mend-an-unreadable-file`
