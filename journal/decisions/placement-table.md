# Keeping 288 million records

**Problem.** A shift's records must take at most 100 bytes each, and the rule must make 100,000 decisions a second with
them in the table.

**Layout.** The key is the ID, and the value about 47 bytes, 32 of them the digest. New records gather in memory and go
to the table in one atomic write with the rest of the state, on another thread. The Raft log is already durable, so the
table needs no write of its own for each entry.

**The bottleneck.** `crates/placement/examples/fill.rs` runs the rule and the real table with no log or network. Its
rate fell to about 110,000 a second, too near the target for a thread that also runs Raft and TLS. The profile showed
key comparisons, filters and the memtable: the lookup that asks whether a new ID is committed.

**Options.** A filter of our own over all IDs would take 360 MB at ten bits each (arithmetic) and has to be saved or
rebuilt. Instead the store remembers gaps in the table, as a run's next ID lies in the gap after its last.

Decisions a second over the last fifth of each run. One run each, side by side, on a machine shared with other work:

| IDs | Records | Every lookup in the table | With gaps remembered | Bytes a record |
|---|---|---|---|---|
| 64 runs, each in order | 20 million | 115,428 | 266,093 | 56 |
| 64 runs, each in order | 100 million | not run | 218,908 | 52 |
| in no order | 10 million | 44,780 | 35,802 | 66 |

With 100 million records the table reopened in 1.2 s, a survey took 57.11 s, and the process peaked at 645 MiB.

**The price.** IDs in no order are a fifth slower, because looking for gaps is wasted on them, and they miss 100,000 a
second either way. We kept the gaps because `run/index` is the convention, and 35,000 is still over three times the
planned load. Indexes without leading zeros sort between older ones, so we expect them to gain little. The version without
gaps is the parent of commit 90c9742.

**IDs in no order, again.** A profile puts most of their time in comparing keys, in the overlay and in the table's 64 MiB
memtable. The overlay and the pending claims now compare 64-bit fingerprints first. Side by side at
5 million records that gave 33,867 a second for 28,830: no cure. The memtable has no filter; a smaller
one would multiply compaction for all IDs, and a filter of our own needs saving or a scan at each start, so neither was built.

288 million records and five real voters are in [journal/runs/log.md](../runs/log.md).

## The time of a commit

Objects were all dated 1970, so every `aws s3 sync` uploaded everything again. Records now carry a time, for people only.

| Whose clock | Against |
|---|---|
| The writer's, in its offer | Six bytes in every claim, and a retry would bring another time |
| Each voter's, as it applies the entry | Voters would disagree, and one that replays its log would date everything today |
| **The leader's, in the header of each log entry** | Eight bytes an entry |

The voter hands the time to the table and not to the ledger, so the rule cannot read it. In a row it takes six bytes and follows the old
fields, so that older rows stay valid and simply have no time. Each run's totals keep its first and last, and `chunkcast runs` reads only those rows.
Holders do not keep the time, so a record that `recover` rebuilds from them is dated by that recovery.

The library that these figures were taken on has since been [replaced](clearing-ranges.md).
