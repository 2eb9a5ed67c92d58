# A listing in an outage has `RUN.h5` for plain runs

## How it showed

Found by an independent check of the clients' record. If the voters paused during a listing, it succeeded with a `RUN.h5` beside up to every run.

## Cause

A probe that failed listed both names, so that a mirror would miss none.

## Fix

It fails the listing. If only the holders of a series' first chunks are away, the voters' word that those exist decides. Names are guessed only beside a run that is retired, or whose archive is absent. [The decision](../../decisions/mount-names-and-waits.md) has the reasons and the costs.

## Test

`test_a_listing_that_an_outage_overtakes_has_no_name_that_never_was` in `python/tests/test_mount_outages.py`.
