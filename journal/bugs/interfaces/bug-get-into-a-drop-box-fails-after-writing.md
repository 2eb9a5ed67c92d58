# `get` into a drop box failed after it had saved the file

**How it showed.** In a folder of mode 1733, `get -o` saved the file and exited 1. So it did where a folder's fsync gives `EINVAL`.

**Cause.** The folder was opened to be synced after the rename.

**Fix.** One function syncs folders. For one that cannot be opened it syncs the file system, since excusing the error would give up durability. `EINVAL` means that there is nothing to call.

**Test.** `scripts/repro/interfaces/get-into-a-drop-box-fails-after-writing`
