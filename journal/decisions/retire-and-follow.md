# Retiring a run, and following one

Both were settled on paper. The numbers are arithmetic for a shift: 288 million chunks on 600 servers.

## Retiring

The names have since left the map; see [signed retirements](signed-retirements.md).

**Problem.** A run's IDs must answer `retired` from one moment on, a write or a rebuild that races with it must
bring nothing back, and a holder that is away must still free its copies when it returns.

| Option | Log entries | Weakness |
|---|---|---|
| Release each copy by a claim, as a surplus copy is | 864 million claims | hours of the log's whole capacity |
| A tombstone for each record | one, but 288 million writes | IDs never written would say `not-found`, and could still be written |
| **The run's name in the map** | one | every node keeps every retired name for ever |

**Choice.** The last. The rule looks at the name before it looks at a record, so every race ends in `Retired`.
The set only grows, so an old map is never wrong, and a minority can say `retired` too. Servers sweep their own index
for the prefix, again after every start, because a crash or an old disk can bring freed copies back. Names may fill
4 MiB, some 200,000 runs; after that `retire` is refused.

Records are removed 4,096 at a time by log entries, not by each voter at its leisure, so that the counts in `status`
stay the same on all voters.

That was too slow, and its tombstones froze the voters. A run is now [cleared as one range](clearing-ranges.md).

**Two mistakes caught before they ran.** Voters drop removed records from their tables at different times, so
purging `a` after `a/b` would have counted differently on each; a purge now jumps over runs that are purged already.
And a server that swept before registering would have raised its disk's mark, which could hide a rollback.

## Following

The ring has since been replaced; see [following any run](following-any-run.md).

**Problem.** Each chunk once, in commit order, from a cursor that survives a change of leader.

| Option | Weakness |
|---|---|
| Read the Raft log | it is trimmed within seconds, and holds claims, not decisions |
| A ring in each voter's memory | a restarted or new voter would call every cursor too old |
| A second key for each record | doubles the table's writes, and needs deletes |
| **A ring of pages in the table** | a follower of one run reads past the IDs of all others |

**Choice.** The last: one write for each 1,024 commits, no deletes, and checkpoints and snapshots carry it unasked.
The rule numbers the commits, so a cursor means the same everywhere. It holds 8.4 million, which is 14 minutes at
full load. A follower asked every 20 ms when it had caught up, until [voters held its question](waking-followers.md).
