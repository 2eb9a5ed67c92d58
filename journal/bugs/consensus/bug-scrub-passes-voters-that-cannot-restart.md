# `scrub` passes voters that cannot restart

## How it showed

Found by an independent attempt to break the fixes of the store and of following. On three of five running voters, `voter/seat` is deleted or zeroed, or `use-placements-a` or `placements-a.table/version` is deleted. 65 s later `scrub` exits 0 and `status` says `healthy`. After a kill and a restart there was no majority for the 25 s watched, in 5 of 5 runs. Also on 4a446ef2.

## Cause

`scrub` covers only the store, and crates/voter/src/scrubber.rs reads only rows.

## Fix

Twice a second, a voter reads its `seat` and looks for the files of its table. Once an hour it reads its log from the device, and for `scrub` its table too (`crates/voter/src/inspection.rs`).
One that finds damage goes on voting until the leader has replaced its seat, and `status` says `degraded` meanwhile.

## Cost

A few `open` calls for each file of the table every second; not measured. `scrub` takes as much longer as the table takes to read, and fails if a server has a seat but its voter does not run.

## Test

The voter's `tests/damaged_files.rs` deletes, cuts and flips each file of a real folder, under a running voter and a stopped one. On real processes, `scripts/repro/consensus/scrub-passes-voters-that-cannot-restart`.
