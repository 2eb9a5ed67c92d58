# Voters that moved together never elected a leader

**Found by** independent tests of the log, from the manual, and from other projects' reports.

## How it showed

Three voters restarted with new addresses in `listen`. All seven servers ran, and there was no leader for good.

## Cause

`Peers::dial` greeted with the map's address, which only a leader can change. So the answers went to the old one. An address from a greeting was also forgotten at the first failed dial, although the greeting is not repeated.

## Fix

A voter greets with the address that it listens at. It dials a peer in turn at every address that it has heard of, and forgets none. From version 2 on, voters also tell each other who has greeted from elsewhere, so that two which have both moved can meet before there is a leader.

If all voters move, `listen` is not enough, since none knows where any other is. The runbook then has the cluster file corrected.

## Test

`scripts/repro/network/voters-move-together`, which fails on 0.3.0, and `a_voter_greets_with_its_own_address_and_dials_every_one_that_it_has_heard_of`.
