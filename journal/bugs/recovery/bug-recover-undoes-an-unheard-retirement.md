# `recover` undoes a retirement that no survivor has heard of (open)

## How it showed

Found by an independent audit of the documents. A run is retired while a holder is off, and every disk that has the retirement is lost. After `recover`, the holder's chunks are read again, and the run takes writes.

## Cause

`retire` succeeds once the log has the order. A successor inherits only the orders of surviving tables and of servers that report.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/recover-undoes-an-unheard-retirement` is expected to fail.
