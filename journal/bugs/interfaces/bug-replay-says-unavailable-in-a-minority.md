# A series' replay can say `unavailable` in a minority (open)

**How it shows.** In run 30 of [the outside check](../../runs/outside-check-runs.md), 3 of 1,619 frames that were put in a minority came back `unavailable` after the whole timeout of 5 s, where `no-majority` within 2 s is promised.
All three had been stored before, and the cores were full. Nothing is accepted or lost, and the frame is handed back.

**Likely cause,** from the records and `series/src/core/chain.rs`. A replay must read the stored pack to compare it. A read does not tell whether the majority is lost, so after a failed one the chain lists, which does.
But if the read takes all of the pack's time, the frames get the read's own error.

**A possible fix,** not tried: list beside a read that is slow, and refuse the frames if that says `no-majority`.

**Test.** Only the rule *minority-says-so* of the scenarios `series` and `groups`, which meets it now and then.
