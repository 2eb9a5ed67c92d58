# A receiver's unit needed the spool's disk

**How it showed.** systemd makes a unit require each mount beneath its `StateDirectory`, even one with `nofail`. The spool was that folder, so a dead disk kept the receiver from starting.

**Fix.** The spool has the same path, and the unit makes it in a step that may fail and has 3 s. The state folder is another, so the record of the spool's mount point is no longer on the disk that it describes.
A receiver that has begun without its spool now keeps trying to open it even if the folder is missing or denied, as on a new disk.

**Test.** `scripts/repro/interfaces/receivers-unit-needs-the-spools-disk` has systemd load the unit, and reads its dependencies. No test starts the unit.
