# A second `recover` evicted new chunks

Found by an independent test of suspected faults.

**How it showed.** `recover --forget-evictions` freed a run's name, and new chunks were written there. A later `recover` asked for `--archive`, and then deleted them.

**Cause.** Servers keep the forgotten order, and nothing recorded that it was void.

**Fix.** `--forget-evictions` seals a reserved run for each such order, whose name follows from it. That mark travels as the order does, and a later `recover` passes over what is marked.
Clearing the servers' archives would also lose the other orders that `recover` must name.

**Cost and limits.** An eviction that an earlier release forgot has no mark. If it is signed anew, its run's new chunks are `not-found`, though the servers keep their copies.

**The second fix.** A successor inherits only [the catalogue](../../decisions/catalogue.md). The first one is written from the voters' table, which has no forgotten order, and each disk then deletes its old file of orders.

**Test.** `assert_recovers` in `crates/cli/tests/end_to_end/upgrade.rs`.
