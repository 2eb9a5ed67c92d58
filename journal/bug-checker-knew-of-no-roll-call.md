# The checker knew of no roll call

## How it showed

Simulator seed 2301: after a power cut of most voters, with three servers off, puts ended `unavailable`, and the checker found no cause.

## Cause

The refusal is right. Since [bug 3](bug-03-the-log-went-back.md), a log whose disks may all be old takes no new ID while three unfenced servers are unheard, because those may be
the three holders of a commit that it has lost. It cannot know that they were wiped. The checker had not been told.

## Fix

`Outages::roll_call` excuses stalled writes, and `unavailable` for a write or for an ID that no call had shown to be committed. It holds only if most voters had lost power or their disks at once, and
only until all but two of the servers that were not fenced then have been in touch for 2 s. It excuses no `no-majority`, and no failed read of an acknowledged chunk.

## Cost

None to the system. The client's error in that state is a plain `unavailable` that points to `status`, which names the servers; the runbook has the command.

## Test

`after_a_power_cut_the_log_is_shut_only_while_three_unfenced_servers_are_unheard` has the excuse's edges. `after_a_power_cut_the_log_takes_and_denies_no_id_until_all_but_two_servers_are_back`
demands the refusal, and then every chunk.
