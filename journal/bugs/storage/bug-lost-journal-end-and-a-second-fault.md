# A lost end of the journal and a second fault cost copies, some unnoticed

## How it showed

In tests that zeroed compaction's pages and then cut the power during the search, or let one record rot. Intact copies were deleted, or left the index while the log still counted them, so that no scrub met them.

## Cause

Adopting a record in a reused file hides the rows of that file's earlier segment. A copy that was not adopted in the same start was forgotten. And the search of a file ended at one rotten header.

## Fix

Before it hides rows that the log counts, the store durably gives up its incarnation. It takes it back only if every one of those copies is found. Otherwise the job ends in `Done::Disowned`, and the
server registers the disk anew, so that the log stops counting it and all its copies are claimed again.

The search goes on to the next header at the front of any file, and at a segment's known end once pages are known to be lost.

## Cost

One more page of the journal after such a loss. A disk with a new incarnation, as in `recover`, reads each file's unused end up to the first header. Not measured. No format changed.

## Test

In `crates/store/tests/store/salvage.rs`: `a_power_cut_during_the_search_costs_no_moved_copy`, `a_moved_copy_that_has_rotted_is_not_forgotten_while_the_log_counts_it`,
`a_rotten_header_hides_no_other_moved_copy`, `a_rotten_header_at_the_known_end_hides_no_later_write`. For the server: `a_disk_that_disowns_its_history_registers_again_with_no_incarnation`.
