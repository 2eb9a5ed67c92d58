# A superseded copy kept the next `recover` from ending

Found by an independent attempt to break the fixes for recovery.

**How it showed.** An ID's later bytes were lost too. `recover` never ended, and the log stayed shut.

**Cause.** The walk over marked copies waited for [superseded](bug-frame-changes-its-bytes-at-the-next-recover.md) ones. Those are claimed as unmarked, which the log settles only after that walk.

**Fix.** The walk passes them as it does unmarked copies. The ID is then withheld.

**Test.** `scripts/repro/recovery/superseded-copies-hang-the-next-recover`.
