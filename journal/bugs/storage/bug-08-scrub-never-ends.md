# Under steady writes no scrub ever ended

## How it showed

`scrub-never-ends-under-writes` and `scrub-never-returns-to-old-chunks` in scripts/repro: `scrub` timed out, a fenced server never caught up, and rot in an old chunk was never found. A voter's scrub of its table did the same.

## Cause

A pass ended only at the last ID. With rising IDs that come faster than it reads, there is no last ID.

## Fix

A walk over a disk covers only what was there when it began. The store notes how far each segment is filled then, and `Job::Walk` passes over what lies beyond. A copy that compaction moves takes its
age with it. This holds for any naming, whereas a last ID would serve only one run.

A voter's rows have no age. Each slice therefore reads 16,384 rows and as many as were committed since the last, so the rows ahead of it always become fewer.

## Cost

Passing over new copies reads their index rows. A voter reads up to as many rows as it commits. Neither was measured. The voter's `scrub-cursor` has eight more bytes in front; an old one only
makes one pass begin at another place.

## Test

`a_walk_ends_and_meets_every_older_copy_while_several_runs_are_written`, `a_pass_ends_although_records_are_added_faster_than_it_reads`, and the scripts.

Reviewed independently: `a_voter_that_meets_rot_in_its_table_is_replaced` now writes until a table file is large. Only its setup changed. It does the same damage and demands the same, of more records.
