# Two receivers send one spool, and one reports stored messages as lost (open)

## How it showed

Found by an independent test of the fixes for the receiver. Two detectors' receivers share a spool and start together. One reports stored messages as lost, and exits 4.

Run b has messages in the spool. The receiver of run a starts just before that of b, as after a reboot.

## Cause, by reading

A's `send_foreign` (crates/ingest/src/foreign.rs) removes files that b has adopted since. b's `resend_one` (delivery.rs) takes NotFound for damage, and `set_aside` counts it as lost and as in the spool for good.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/two-receivers-send-one-spool` is expected to fail.
