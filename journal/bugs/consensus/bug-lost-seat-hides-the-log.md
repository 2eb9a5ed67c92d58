# `recover` passed over a voter's folder that lacked one file

## How it showed

One voter's folder has the last record of a run, and all holders and other voters are lost. `recover` must then doubt that run. It denied it instead, and a `get` said `not-found`, in three cases:

| The folder | Cause | Found by |
|---|---|---|
| has no `seat`, and rot in a segment's first header | The salt of the checksums was worked out from that one header. With a wrong salt, the log read as empty | Reading |
| has no `seat` when its server starts | The process read a stopped voter's folder only if it had found a seat there, or a damaged one. So it ignored the table too, with no rot at all | The first test on real processes, which failed after the mend above |
| has no marker that names its table | The log was not read without a table | Reading, beside the second |

## Options for the salt

| Option | Verdict |
|---|---|
| Take the salt on which two headers agree | Not built. It fails for a log of one or two records, and IDs that imitate headers could outvote the real ones |
| **Check only the bodies** | Kept. Nothing in such a log counts as committed, so a false record can only add a doubt. It removes the code that ran a CRC backwards |

The process now reads any folder that has no seat. A log with no table still names its runs.

## A table with no marker

It was not read at first, since nothing says which of the two was in use. A review showed that this denied a run whose record survived. Both are now read for their runs alone, which can only add doubt.

A shortage of memory or descriptors also made a promise leave the folder out. The promise now waits until the folder is read, and `recover` does not go on without a voter that answers and is still reading. No test stages that shortage.

## Tests

`a_lost_seat_and_a_rotten_first_header_do_not_hide_the_end_of_the_log` and `scripts/repro/recovery/lost-seat-and-rot-hide-a-voters-log` failed before. `a_folder_that_has_lost_its_marker_still_names_the_runs_of_its_log_and_table` covers the rest.
