# No alert pages while the log waits for an operator (open)

## How it showed

Found by an independent test of the operator's tools. The log waits for an operator and refuses every write, but no shipped alert pages, and `doctor` passes.

The voters' folders are put back from a backup, so `status` says `log-went-back`. Prometheus runs with deploy/alerts.yml and alerts-beamlines.yml unchanged. An alert that is only pending counts too.

## Cause, by reading

crates/cli/src/status/page.rs (`metrics`) exports nothing of `custody` or `log_is_full`, and `doctor` never asks the log.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/nothing-pages-while-the-log-refuses-writes` is expected to fail. CI leaves it out, since it needs Prometheus.
