# A stop beside a full spool lost all that was in memory

Found by an independent test of the receiver.

## How it showed

With a revoked key and a spool at `--spool-gb`, SIGTERM never ended the receiver, and the unit's SIGKILL lost 64 of 102 messages.

## Cause

The spool kept to its bound during a stop.

## Fix

A stop lifts the bound.

## Cost

The spool can exceed `--spool-gb` by about 2 GiB and what is in memory.

## Test

`test_a_stop_moves_memory_to_a_spool_that_is_at_its_bound` in python/tests/test_receiver_losses.py.
