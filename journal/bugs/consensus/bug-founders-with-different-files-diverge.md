# Founders with different cluster files kept different tables

Found by an independent test of the operator's tools.

## How it showed

A server was added to the cluster file between two voters' `init`s. A third of the reads of acknowledged chunks said `not-found`, or gave a rival's bytes.

## Cause

Each voter made the log's first state from its own file, and nothing compared them. So the same claims committed on some voters, and expired on those that awaited one more server.

## Fix

The entry that founds the log carries the leader's list of servers, and every voter starts from that.

Files that differ in `voters` give majorities that need not overlap. So a founder does not count the answer of one that was given other voters, and logs both lists.
At a first start the founders must answer each other, so the log waits, and `status` names those that it waits for.

Tables that have diverged already are not mended.

## Test

`founders_whose_files_differed_keep_one_table` in `crates/placement/src/state_machine/opening.rs`.
`a_founder_waits_for_one_that_was_given_other_voters` in `crates/consensus/src/replica/recovery.rs`.
