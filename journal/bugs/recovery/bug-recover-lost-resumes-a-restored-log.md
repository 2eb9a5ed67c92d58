# `recover --lost` vouched for a restored log

**Found by** an independent test of the operator's tools.

**How it showed.** Five voters came back from a backup, and the two servers that knew better were destroyed. The command asked nothing and exited 0. Later chunks were `not-found`, and took other bytes.

**Cause.** A log in a roll call counted as alive, and declaring a server lost ends the wait for it, just as `resume` does.

**Fix.** Naming a server that the roll call awaits founds a new log, after the usual confirmation. After a mere power cut that costs a recovery where `resume` would do, and the command says so first.

**Test.** `scripts/repro/recovery/recover-lost-resumes-a-restored-log`.
