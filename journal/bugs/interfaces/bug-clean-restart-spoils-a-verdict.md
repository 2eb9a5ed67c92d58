# A receiver's clean restart can split a series, or leave it with no verdict (open)

## How it showed

Found by an independent test of the fixes for the receiver. Each was seen once.

- A receiver was stopped during an outage, and the next had another `--run`. It stored an incomplete series, gave no verdict, and exited 0.
- Image 0 of a Stream V1 series came out of order, after a clean restart. The series was stored in two parts.

## Cause

By reading, a receiver [judges only its own run's series](bug-receiver-takes-another-detectors-spool.md), and image 0 [continues a series only if that has no image](bug-stream-v1-joins-the-wrong-series.md).

## Fix

Open. No fix has been tried.

## Test

None.
