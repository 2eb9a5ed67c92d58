# Every `recover` chose the same rotten table

**Found by** an independent test of recovery.

**How it showed.** Each try waited 60 s and failed.

**Cause.** The founder met the rot and left no marker, so its next promise offered the table again.

**Fix.** It leaves the marker. The command sees that within 5 s, and holds another election. The table still names its runs for the doubt, and if the rot hides the next run's name, every run is doubtful while a disk is missing. Reading the whole table before each promise was rejected: a large one outlasts the promise's time.

**Test.** `scripts/repro/recovery/rotten-table-is-chosen-by-every-recover`.
