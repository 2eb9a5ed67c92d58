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

## The rules in detail, as of 0.3.0

An ID ranks the groups by rendezvous hashing. The writer takes the cheapest of the first eight that have
three usable members; failing that, of any that have. With none, it takes three servers in
distinct racks, as `Forward` and `Fanout` always do, and [chains](../../docs/internals/transfer.md#with-no-multicast) them unless it is `Fanout`. So does a write whose groups have twice fallen silent, or got none of its data.
If no group has carried a write since, later writes start by unicast too. One a second tries a group, until that works; if only data was lost, the gap doubles up to 8 s.

A route costs the mean of its members' [costs](../../docs/internals/transfer.md#choosing-servers). A server forecasts its disk's delay from its queue and its recent speed.
What a writer knows of a port's crowd fades to the usual one in a fifth of a second.

No server should take more than twice the mean load. So a writer counts the copies that it has lately given to each, and
avoids one that has had over 1.4 to 1.9 times the mean. A keeper that was late is a last choice for a second.

While batches of small chunks wait 20 ms or more for the log, and just after an outage, writers also avoid the servers on the voters' machines, provided that those are at most a fifth of
all servers. That leaves those machines' processors and ports to the log ([why](../runs/overload-on-many-machines.md)).

A server is unusable while it is silent or refusing. With over three racks, one that falls silent makes the others of its rack so too, unless one of them has been heard since it was asked. It is probed whenever a choice passes it over,
after a random pause that grows from 5 to 640 ms, and is usable again at its first good answer that leaves no question overdue. A writer with fewer
than three usable servers repeats an unanswered probe after 50 ms. A writer that hears nobody
probes the whole map, 128 servers at a time. After a burst, each kind of probe is limited to about 1,000 a second.

`Multicast` **narrows** to the cheapest trio while the ports that it hears from are shared and over 50 to 60% loaded, unless its own bound is what holds it back. It also narrows while it is behind and ports are shared. A transfer that began
six wide goes on to its keepers' trio once three members report such a load, or a spare is slow or late. A group is also used by trios only while a member has a *slow port*: one
whose capacity is under a quarter of the writer's usual share. `Narrow` always starts with a trio, except for a second after a hedge. `Wide` never narrows. A group's trios are its two halves, and as many other sets of
three members in three racks as fit in 1,000 addresses: all of them up to 94 servers, twelve at 120, and none from 402 on. If a trio loses a member, the write starts afresh if less than half is sent (a thirty-second, on full ports), and else adds a unicast.

A write of over 240 KiB that **asks** first polls the members of its eight groups that have not reported lately, and waits one retry. One that has not answered by then is a last choice.
`Forward` and `Fanout` do not ask.
