# A receiver gave up messages that its spool had failed to sync

## How it showed

The cluster was out of reach, and the spool's disk took writes but failed each sync. Once the files had lost their content, as they do when the kernel drops pages that it could not write,
21 messages were gone, although the receiver ran on with nearly all of its memory free.

## Cause

A message left memory as soon as it had a file and its write to the cluster had failed. The failed sync was only counted.

## Fix

Each file remembers how its first sync ended. A message leaves memory only if that succeeded. If it failed, the message is spooled anew.

At first the old file was removed at once. If no new one could be made, a kill then lost a message that had been in the spool. Now it stays until it is replaced, or the message is acknowledged.

An independent audit pointed out that a message which found memory full still went to the spool with no wait for a sync. It now stays in a second pool, of 256 MiB, until it is synced.
When that is full too, the receiver stops reading. `test_a_message_that_finds_memory_full_is_held_until_it_is_synced` in python/tests/test_receiver_losses.py shows it.

## Cost

While the cluster is away and syncs fail or hang, memory fills, and a receiver that is stopped waits for one of the two.
A file whose sync failed keeps its room until it is replaced, so in a full spool its message stays in memory.

## Test

`test_messages_stay_in_memory_if_the_spool_fails_to_sync_them` and the test after it in `python/tests/test_receiver_faults.py`.
