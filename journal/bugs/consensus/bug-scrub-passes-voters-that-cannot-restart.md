# `scrub` passes voters that cannot restart (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. On three of five running voters, `voter/seat` is deleted or zeroed, or `use-placements-a` or `placements-a.table/version` is deleted. 65 s later `scrub` exits 0 and `status` says `healthy`. After a kill and a restart there was no majority for the 25 s watched, in 5 of 5 runs. Also on 4a446ef2.

## Cause, by reading

`scrub` covers only the store, and crates/voter/src/scrubber.rs reads only rows.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/scrub-passes-voters-that-cannot-restart` is expected to fail.
