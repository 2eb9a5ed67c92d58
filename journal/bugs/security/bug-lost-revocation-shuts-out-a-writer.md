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
| The client compares the withdrawn keys, and not the withdrawals (c1bba5b2) | It leaks. See below |
| Withdrawals carry a date or a count, and a later one replaces an earlier one | Safety would rest on a clock, or on there being one copy of the authority |
| **The command keeps a withdrawal in the keys folder until most servers have it, and a repeat sends it first** | Chosen. A repeat from another folder leaves those writers shut out until they restart |

Until the command is repeated, those writers are still shut out. To give them the old key again would let the thief read their data.

## Both earlier rules leaked

A thief has the keys of servers A and B. A's first withdrawal is lost to all but a cut-off server, which also gets B's. The thief may learn each of those secrets through the other key. The operator then withdraws A again, with a secret that the thief cannot learn.

| The client meets | The first rule | c1bba5b2 | Now |
|---|---|---|---|
| The cluster, and then the cut-off server | Keeps the safe key | **Takes the thief's key** | Has no key |
| The cut-off server, and then the cluster | **Keeps the thief's key** | Takes the safe key | Has no key |

A client cannot tell which of two withdrawals of one key is the later. So it uses a key only if that has the secret of every withdrawal that it knows. Otherwise it takes a random one, until a server has them all. With the repeat that sends the lost one again, the cluster has them all at once.

## Test

`lost-revocation-shuts-out-a-writer` in scripts/repro failed before. `a_client_neither_takes_nor_keeps_a_key_that_lacks_a_withdrawal_which_it_knows` fails under each earlier rule.
