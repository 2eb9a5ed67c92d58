# `recover --adopt` passed over the returned last pack of a chain

Found by an independent attempt to break the fixes for recovery.

**How it showed.** The holders of a series' newest pack were declared lost, and the writer's next pack took its link. They returned. The frame stayed `not-found`, and `discard` deleted it.

**Cause.** `--adopt` looked only at links that were given up, and a chain's last pack leaves no gap.

**Fix.** It also puts back the missing frames of every superseded pack, and of one for whose link an evicted run's archive has other bytes.

**Test.** `scripts/repro/recovery/returned-last-pack-is-never-put-back`.
