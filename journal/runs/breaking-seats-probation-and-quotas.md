# Reading seats, probation, quotas and dismissals for faults

A review by someone who wrote none of them. It is by reading and by their own tests, and staged no new schedule of faults.

| Change | Result |
|---|---|
| 07f748e1, seats | No fault found. A seat that is away is only ever removed later than before. |
| ad563b9e, probation | No fault found. It only shortens a wait before a pre-vote, on which no answer rests. |
| b97329a6, first copysets | No fault found. Each step is proposed once for each map, so it cannot spin. [A script's failure](../decisions/copysets.md) was its own race. |
| a55bd809, hedges | No fault found. A read with no open request is never held back. |
| 2aa65f2e, seals and quotas | No new fault found. Formats 8 to 12 get the new field. Only a leader proposes quotas, but a successor begins with one voter, which takes the first steps itself. |
| 6c978db6, dismissals | [Two faults](../bugs/security/bug-void-orders-still-acted.md). The first fix could stop `recover` at a server that no cluster file lists, and now asks it by address. |
| ec85ac3f, archives | [One fault](../bugs/storage/bug-probe-misses-uploads-in-parts.md). |
| 587043ff to 832e9352, tmpfs | No fault found. Parts stay in order, `Keep` writes what is left, and a write of more parts than the kernel takes is split. |
| 1e8ca5d5 and 5907ceb6, fewer statuses | No fault found. With the fix below, the simulator's `seeds` and `power_cuts` pass, and so do twelve tests of faults on real processes. |
| Retirements below 12 servers | [One fault](../bugs/placement/bug-freed-before-the-position-is-saved.md). |

With all five voters' disks full to the last byte, a server with room was given a seat but had not caught up after 25 s. The leader kept saying that its disk was full, so it probably could make no snapshot. Writes were refused meanwhile.
