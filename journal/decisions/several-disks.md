# Several disks in one server

**Problem.** A server should use several disks, and losing one should lose only the copies on it. The log
knew one incarnation for each server, so any lost disk would have voided everything that the server held.
Settled on paper; the numbers are arithmetic for a shift's share, 1.5 million chunks and 5.8 TB, on four disks.

| Option | After one disk is lost | Weakness |
|---|---|---|
| A server process for each disk | only that disk's copies are rebuilt | two replicas can land on one machine, and each process shares out a port that it does not own |
| One index, segments spread over the disks | 375,000 `Damaged` claims | losing the disk with the index loses all; an old copy of any other goes unnoticed until it is scrubbed |
| One incarnation, and claim the rest again | 4.4 TB are verified (12 hours at 100 MB/s) while the cluster rebuilds them needlessly | a sum of the disks' marks lets one disk's progress hide another's rollback |
| **An incarnation and a mark for each disk** | one log entry | 16 more bytes for each server in the map |

**Choice.** The last. A record names (server, incarnation) as before, so records did not grow, and the rule
that two incarnations of one server are never two replicas already keeps two copies off one machine. A server
whose disk fails registers again without it, and the ordinary survey finds what is short.

**Where a copy goes.** The chunk's digest ranks the disks, for writing and for searching. A table would have to be
kept right across crashes; asking every disk would make each read wait for the slowest.

**Costs, and what is left.**

- A new or replaced disk counts as a lapse, so the server verifies its other disks again, in the background.
- Writes do not steer away from a slow disk, only from a full one. The writer's hedging covers that.
- A retry after a disk was added can leave a second copy on the same server, until the chunk is released.

## The rules in detail, as of 0.3.0

A server has up to 64 disks. Each is a store with an incarnation and a mark of its own. A chunk ranks them, for writing and for searching: flash before
[hard disks](../../docs/internals/storage.md#hard-disks), and then by its digest. Small chunks whose names differ a little in their longest number favour the same two disks, up to 8 MiB of them, so a batch shares a sync.
A write goes to the second disk if the first is expected to take 1.5 times as long. A server reports the class that it writes to, and writers count a hard disk as 400 ms slower than flash.

When a disk fails or hangs, the server registers again without it, and only that disk's copies are rebuilt.
When the last one does, the server falls silent and is fenced.
