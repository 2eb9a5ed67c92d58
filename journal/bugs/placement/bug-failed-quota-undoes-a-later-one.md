# A `quota set` that failed undid a later one

**Found** by an independent test of suspected bugs. An order for 1 GB reached only a cut-off server, and one for 1 MB then succeeded. After the cut the quota was 1 GB.

**Cause.** Both had the log's serial plus one, and of equal serials the larger bound holds.

**Fix.** The command first orders [its bound](../recovery/bug-quota-set-revives-a-removed-bound.md) under the next serial, waits until the log has that, and then orders it again under the one after. So it outranks every command that ended before it began, with no clock. It tells the servers twice.

**Test.** `an_order_that_failed_does_not_undo_a_later_one`.
