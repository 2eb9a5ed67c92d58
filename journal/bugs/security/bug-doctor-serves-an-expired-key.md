# Servers give their vitals to an expired key (open)

## How it showed

Found by an independent test of keys and rights. Servers give their vitals to an expired key, and `doctor` blames the network for a key that has lapsed.

`doctor` with a reader's key that has expired, and with one that was revoked.

## Cause, by reading

A server answers `Examine` and `Bounce` for any limited key whose certificate it has not seen, and never asks for it (`|| rights.is_unknown` in crates/server/src/core/rights.rs). A reader shows none by datagram, so it stays unknown for ever. And `doctor`'s own core drops `KeyLapsed` (crates/cli/src/examiner.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/doctor-serves-an-expired-key` is expected to fail.
