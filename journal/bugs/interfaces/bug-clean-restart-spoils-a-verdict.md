# A receiver's clean restart can split a series, or leave it with no verdict

## How it showed

Found by an independent test of the fixes for the receiver. Each was seen once.

- A receiver was stopped during an outage, and the next had another `--run`. It stored an incomplete series, gave no verdict, and exited 0.
- Image 0 of a Stream V1 series came out of order, after a clean restart. The series was stored in two parts.

## Cause

A receiver [judged only its own run's series](bug-receiver-takes-another-detectors-spool.md), and image 0 [continued a series only if that had no image](bug-stream-v1-joins-the-wrong-series.md).

## Fix

A receiver that has stored another run's messages checks their series. It gives a verdict and exits 3 if that is incomplete, and logs it otherwise.

After a clean stop, image 0 continues any series that has yet to get one.

## Test

`test_a_short_series_from_the_spool_of_another_run_is_called_incomplete` and `test_a_late_image_0_joins_its_series_after_a_clean_restart` in python/tests/test_receiver_verdicts.py.
