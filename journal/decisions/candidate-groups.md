# Choosing the candidate groups

**Problem.** Groups must spread over racks and load servers evenly, and change little: each new group costs six
multicast joins and three entries in switch tables.

| Option | Racks | Load | One server more |
|---|---|---|---|
| Rendezvous hashing of servers to groups | needs a filter | Poisson with mean 3: 5% of servers in no group (arithmetic) | few groups |
| Windows over a list that interleaves racks | right only for equal racks | exact | shifts the windows after it |
| **Mend the existing groups greedily** | by construction | levelled | few groups |

Only the last was built. Its price is that groups depend on history, which costs nothing here, as they are state in the
log anyway.

**Seen.** 600 servers in 30 racks: 300 groups in 25 to 60 ms, once, at the founding. Every server is in exactly three
groups, and in one or two first halves. For 3 to 1,001 servers dealt to 1 to 30 racks, each is in one to five. Growing
from 60 to 200 servers and draining 140 of them, one at a time, no step made more than seven groups.

**Where the aims conflict.** With one rack of 50 servers and five of two, six distinct racks would leave 20 of the 50
in no group. So a rack with a third of the servers gets two places. Two copies of a chunk may then share it, but not
three. The ten others are still in twelve groups each (arithmetic): lopsided racks cost even load before they cost safety.

**A fence changes no group.** Five candidates still give three copies, most fenced servers return, and a rack that
flaps would otherwise churn the switches' tables just when the network is unwell. A server that is gone for good
should be drained.
