# No alert pages while the log waits for an operator

## How it showed

Found by an independent test of the operator's tools. The log waits for an operator and refuses every write, but no shipped alert pages, and `doctor` passes.

The voters' folders are put back from a backup, so `status` says `log-went-back`. Prometheus runs with deploy/alerts.yml and alerts-beamlines.yml unchanged. An alert that is only pending counts too.

## Cause

The status page exported nothing of the states that refuse writes, and `doctor` never asked the log.

## Fix

crates/cli/src/doctor/writes.rs lists those states for both. `doctor` fails its check `writes`, and `ChunkcastWritesRefused` pages on `chunkcast_cluster_refusing`.

## Test

`scripts/repro/interfaces/nothing-pages-while-the-log-refuses-writes`, which CI leaves out since it needs Prometheus, and the last case of deploy/alerts-test.yml.
