# `drain --wait` returned while a claim of the server could still commit

## How it showed

By reading, and then in the test below: the status said that nothing was left to move while the log had a pending claim of the draining server.

## Cause

Only committed records were counted.

## Fix

The pending claims of draining servers count as chunks to move. Each either commits, and is then moved, or expires.

A claim that reached the log only after the command had returned could still commit. Now a draining server's claim for a new chunk expires at once, and its retries take no sound holder's place. The writer turns to another server.

## Cost

`drain --wait` may take 10 s longer. Claims have a new code in the log, so that old entries apply as they did.

## Test

`a_drain_is_not_over_while_a_claim_of_the_server_may_still_commit` and `a_claim_that_comes_after_a_drain_has_ended_makes_no_holder`.
