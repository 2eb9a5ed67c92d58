# Drained servers that were stopped ended all orders

**Found by** independent tests of the log and of upgrades.

**How it showed.** After half the servers were replaced, `seal`, `retire` and revocations failed for ever. An upgraded cluster with such a past took no write.

**Cause.** A drained server kept its vote until it was off, when ending it needed that vote.

**Fix.** [When a drained server loses its vote](../../decisions/votes-of-drained-servers.md).

**Test.** `most_servers_can_be_drained_and_stopped_and_a_successor_knows_that`, `the_first_catalogue_gives_drained_servers_no_vote`, and the case of this name in `scripts/repro/recovery`.
