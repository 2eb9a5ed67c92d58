# Readers of one key cut each other off (open)

## How it showed

Found by an independent test of overload. Eight users with the usual `reader.key` fetch one 60 MB file, each over a 200 Mb/s link of their own.

More readers of one key than a server's read memory holds replies for, with replies that take over 2 s. No fault.

## Cause, by reading

`ReadQueue::stalled_stream` (crates/server/src/core/data_path/reads.rs) closes a stream whose `moved_at` is 2 s old while another waits. Only a whole reply renews `moved_at`, so a reader that takes bytes as fast as its link allows counts as stalled. It starts again from the first byte, and so is the one that waits, and has the next one cut off.

## Fix

Open. A fix was drafted, and has not been merged.

## Test

`scripts/repro/readers-cut-each-other-off` is expected to fail. CI leaves it out, since it overloads its cluster.
