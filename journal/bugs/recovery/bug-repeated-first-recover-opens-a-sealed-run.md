# After new keys, a repeated first `recover` opened a sealed run

Found by an independent test of recovery and archives.

**How it showed.** After new keys, the first `recover` exited 4 and asked for `--archive`. Its founder stopped. The repeated command founded another successor, which dropped the seals and retirements, though it named them. Those runs took new bytes.

**Cause.** `crates/cli/src/recover.rs` [recalled such orders](bug-recover-after-new-keys-opens-a-sealed-run.md) only in a cluster's first recovery, and counted successors that never opened too.

**Fix.** Each disk tells `recover` whether a successor has ever admitted it. If none that answers was admitted, and fewer than three servers are silent or have an empty disk, no successor can have taken a chunk. The orders are then recalled as in a first recovery.
Otherwise they are only named, as in any cluster that was recovered before.

**Cost.** A server's answer to `recover` has one more field.

**Test.** `scripts/repro/recovery/repeated-first-recover-opens-a-sealed-run`.
