# Voters that all missed a file were never replaced

## How it showed

Found by an independent attempt to break the fixes of the store and the log. `seat` is deleted on all five running servers, or is away for a second. `status` stays `degraded`, and no seat moves.

## Cause

A missing file counted as rot in the table, for good. A leader with rot removes no seat, since it could not send a new one its table.

## Fix

A missing file counts only while it is missing, and a leader whose table is sound replaces the others. If every table has rotted or lacks a file, or a `scrub` finds damage on all, they still keep their seats, and `status` says `degraded`.

## Test

`voters_that_are_all_damaged_are_all_replaced_with_no_server_to_spare`, and `scripts/repro/consensus/damaged-voters-are-never-replaced-if-all-are`.
