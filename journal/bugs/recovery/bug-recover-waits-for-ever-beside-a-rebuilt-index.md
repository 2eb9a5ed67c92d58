# `recover` waited for ever beside a rebuilt index

**Found by** an independent test of [the rule for late copies](../../decisions/late-copies.md).

**How it showed.** It said that three servers were reporting, and never named the fourth.

**Cause.** That disk voted in the election, and the new log refused it as empty. The others could not make the first entry firm, so no report began.

**Fix.** After 15 s in that state the command ends, and names the disk.

**Test.** The case of this name in `scripts/repro/recovery`.
