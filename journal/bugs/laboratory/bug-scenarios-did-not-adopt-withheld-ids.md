# The outside check failed a `recover` that withheld IDs

A run of the scenarios `recover` and `recover-lost` found it. They demanded that `recover` name no ID, but it now [withholds](../recovery/bug-recover-adopts-a-rival.md) writes that were in flight.

They now follow the runbook and adopt those, as do the other scenarios of `scenarios.py`: on one seed, 12 of the 18 that recover had such IDs. A chunk with no copy still fails them, and so does an ID that stays withheld. The judge has a new rule, *withholds-nothing-acknowledged*, which also covers IDs that were read.
An independent review saw that this judge does not know the frames of `series` and `tiers`, so those keep the old demand.
Both scenarios pass on seed 41, with 19 withheld IDs.
