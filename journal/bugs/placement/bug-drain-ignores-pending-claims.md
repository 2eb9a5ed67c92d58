# `drain --wait` returned while a claim of the server could still commit

## How it showed

By reading, and then in the test below: the status said that nothing was left to move while the log had a pending claim of the draining server.

## Cause

Only committed records were counted.

## Fix

The pending claims of draining servers count as chunks to move. Each either commits, and is then moved, or expires.

A claim that reaches the log only after the command has returned can still commit. The leader then moves that copy at once, and the write is acknowledged only if the server still answers.

## Cost

`drain --wait` may take 10 s longer. No format changed.

## Test

`a_drain_is_not_over_while_a_claim_of_the_server_may_still_commit`.
