# The next run's receiver never sent what waited for a quota

**How it showed.** Found by an independent test of the receiver. It tried 28 of 40 images once, and exited 0 with them still in the spool.

**Cause.** Another run's messages were tried in one pass, and did not count as being in the spool.

**Fix.** They are tried again each second while a quota refuses them, and their series is held meanwhile. Those of a sealed series go under their own run's `late-`. They count for exit 4.

**Test.** `scripts/repro/interfaces/next-run-never-sends-what-waits-for-a-quota`.
