# After many refusals, a put beyond its quota says `busy`

## How it showed

Found by an independent test of the fixes for recovery. After 65,536 refusals in a log's life, a write beyond its quota hangs and says `busy` or `unavailable` while three servers are silent. Ten servers, three of them (no voters) killed.

## Cause

The log [forgot no withdrawal](bug-refused-write-lands-as-a-quota-rises.md) while three servers were silent, since their claims could still come. So it took no new one.

## Fix

It ends the silent servers' sessions, and forgets. A server claims the copies of an earlier session as leftovers, which commit nothing under a quota.

## Cost

A server that is silent just then claims all its copies again when it returns.

## Test

`silent_servers_neither_hold_up_a_withdrawal_nor_commit_one_that_is_forgotten`, and `scripts/repro/placement/many-refusals-end-over-quota`.
