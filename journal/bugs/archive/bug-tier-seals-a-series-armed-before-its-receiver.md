# `tier` sealed a series that was armed before its receiver started

**How it showed.** Found by reading, in [a review of the receiver](../../runs/breaking-the-receiver.md). If the trigger came after `archive_after_s`, the images went to `late-TIME/`.

**Cause.** A receiver held only the series of which it had had a message, or a note.

**Fix.** Until its first message, it holds those of the run's latest eight series that have no `end`. Nothing holds a series while no receiver runs.

**Cost.** A series that was aborted with no `end` is not archived until the next receiver has had a message.

**Test.** `scripts/repro/archive/tier-seals-an-armed-series-after-a-restart`.
