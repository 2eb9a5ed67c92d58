# Open: a voter that is resumed from a snapshot of its memory can lose a commit

## How it showed

An entry is committed on three of five voters. One of them goes back to an earlier snapshot of its memory and disk, and the other two are cut off. It elects a leader with the two that never had the entry, and the entry changes.

## Cause

A voter doubts its disk only when it starts, and a resumed one does not start. To itself it has only been paused. The [servers may notice](bug-03-the-log-went-back.md) afterwards.

## Fix

None was tried. The voter needs a sign from outside its memory and disk, such as the hypervisor's generation ID.

## Test

`a_voter_that_is_resumed_from_a_snapshot_of_its_memory_loses_no_commit` in `crates/consensus/tests/simulation/scenarios.rs` is expected to fail. The same run passes if the voter does not go back. No real virtual machine was tried.
