# Two receivers send one spool, and one reports stored messages as lost

## How it showed

Found by an independent test of the fixes for the receiver. Two detectors' receivers share a spool and start together. One reports stored messages as lost, and exits 4.

Run b has messages in the spool. The receiver of run a starts just before that of b, as after a reboot.

## Cause

The receiver of run a removed files that b had adopted since, and b took their absence for damage.

## Fix

Another run's file is removed only under its folder's lock, so never once its own receiver has it.

## Test

`scripts/repro/interfaces/two-receivers-send-one-spool`.
