# The checker knew of no roll call

## How it showed

Simulator seed 2301: after a power cut of most voters, with three servers off, puts ended `unavailable`, and the checker found no cause.

## Cause

The refusal is right. Since [bug 3](../consensus/bug-03-the-log-went-back.md), a log whose disks may all be old takes no new ID while three unfenced servers are unheard, because those may be
the three holders of a commit that it has lost. It cannot know that they were wiped. The checker had not been told.

## Fix

`Outages::roll_call` excuses stalled writes, and `unavailable` for a write or for an ID that no call had shown to be committed. It holds only if most voters had lost power or their disks at once, and
only until all but two of the servers that were not fenced then have been in touch for 2 s. It excuses no `no-majority`, and no failed read of an acknowledged chunk.

## Cost

None to the system. The client's error in that state is a plain `unavailable` that points to `status`, which names the servers; the runbook has the command.

## Test

`after_a_power_cut_the_log_is_shut_only_while_three_unfenced_servers_are_unheard` has the excuse's edges. `after_a_power_cut_the_log_takes_and_denies_no_id_until_all_but_two_servers_are_back`
demands the refusal, and then every chunk.

## Review

Reviewed independently, against the ledger's rule and with 13 more hand-made histories. **It is sound, and it can hide no wrong answer**: only *unavailable-has-cause* and the rules on stalled writes consult it.
While it holds, `not-found` for an acknowledged chunk, other bytes and a second content are still caught. So is a log that stays shut after one of the three has returned, or shuts again when they leave once more.

It is a little wider than the true price in four cases. Each needs a power cut or lost disks too, ends 2 s after the fault on the three servers, and could hide a needless stall until then:

- Three servers that are only slow count as unheard for as long as they are slow, although they can answer.
- Only servers that were stopped count as fenced. Three that had been cut off for as long are taken to be awaited, but the log does not wait for them.
- A learner that lost power counts towards the majority in doubt, so two voters of five and a learner are enough.
- A retry of an acknowledged chunk is excused like a new write, although a log in doubt still answers its holders' claims.
