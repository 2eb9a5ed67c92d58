# The spool of a receiver that was still ending was never sent

**How it showed.** Found by an independent test of the receiver. A receiver was replaced without a gap in an outage. The next one never sent its 40 images, and exited 0.

**Cause.** Other receivers' folders were taken over only at the start.

**Fix.** They are looked for every 2 s, and once more at a stop.

**Test.** `scripts/repro/interfaces/next-receiver-never-sends-the-spool-of-one-that-was-ending`.
