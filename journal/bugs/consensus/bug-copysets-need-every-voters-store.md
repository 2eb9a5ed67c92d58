# With a rack off, one dead disk stops all writes

## Symptom

Twelve servers run in three racks. The store of server 1 fails, while its voter goes on. Then rack 0 loses power, with two of the five voters.
The log has a leader and seven servers have room, but every write ends as `busy` and nothing heals, even after the two seats are replaced. f7c1d65 writes at once.

## Cause

Holders in two racks need looser [copysets](../../decisions/copysets.md). That change had to be saved by a present copyset, which spans three racks, or by the servers of three of the voters that the present copysets name. Only two of those could save anything.

## Fix

Three or more servers that are at least half of a rack stand for its voters. A roll call asks the same question of the silent servers, so it still hears of every change.
It waits no longer for whole racks that are off, since their voters' servers are silent anyway.

`two_racks_take_writes_although_one_of_their_three_voters_has_no_working_store` fails without it.

## With the setting off

Writes still waited in a smaller rack, although by default no roll call goes by the copysets. So unless `copysets` is on, the leader lets any three servers do for a change that has waited for a second. That is a new command of the log.
A start with `--trust-disk` on a backup from before such a change can then miss it, until one of those servers answers.

`without_the_setting_three_voters_take_writes_although_one_has_no_working_store` fails without it.

## What stays open

With `copysets` on, writes still wait if no copyset is left, only three voters run, and one of them has neither a working store nor three working servers in its rack that are half of it.
`with_the_setting_three_voters_take_writes_although_one_has_no_working_store` is expected to fail.
