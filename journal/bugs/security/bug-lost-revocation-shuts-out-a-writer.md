# A revocation that was lost shut running writers out for ever

## How it showed

By reading, and then on real processes. `keys revoke server:5` reaches only one voter, and fails. That voter gives its clients their new datagram key, and dies for good.
The operator repeats the command, and it succeeds. New clients write, but every write of those that were running ends as `busy`, until they are restarted.

By reading, a power cut between a server's telling its clients and its saving the order does the same.

## Cause

A client took a key only from a server that had every withdrawal of which the client knew. Each run of the command makes a new withdrawal, so no server ever had the lost one again.

## Fix

| Option | Weakness |
|---|---|
| The client passes the withdrawal on | It lacks the secret, which must never reach a client |
| A server tells its clients only once most servers have saved the order | Servers change their secret at once, so writes would stop meanwhile. Restrictions spread with no count of who has them |
| **The client compares the withdrawn keys, and not the withdrawals** | Chosen. It also remembers which withdrawals came with its present key, and takes none under only a part of those |

Until the command is repeated, those writers are still shut out. To give them the old key again would let the thief read their data.

## Test

`lost-revocation-shuts-out-a-writer` in scripts/repro failed before. `a_repeated_withdrawal_replaces_a_lost_one_and_no_lagging_server_undoes_it` has the rule.
