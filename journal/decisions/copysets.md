# A roll call does without servers that include no copyset

## The problem

After a power cut the log asks its servers whether it has gone back, and did without two of them at most, since any three could have held a lost chunk.
So one rack that stayed off stopped all writes and all healing, at any size. The only remedy was `recover --lost`, which declares sound disks lost.

## Options

| Rule | With every voter's folder restored | |
|---|---|---|
| Do without any one rack | Denies a chunk whose copies share that rack | The model refutes it. Spreading copies later does not help: it is the newest commits that are lost |
| Do without any minority, as every server saves the position each second | Denies the last second's chunks, or all that were written during a partition | Rests on a clock. Not built |
| Refuse placements in one rack | Safe | Stops writes when only one rack has room, and still waits for three servers in three racks. Not built |
| More servers save the position before each acknowledgement | Safe | Further fsyncs, and further servers to wait for, in every write. Not built |
| Keep the copysets in the log, and loosen them by an entry | The entry is lost with the commit | The model refutes it |
| **The same, but servers save the entry before it counts** | Safe | Chosen. Ordinary writes wait for nothing |

[placement.md](../../docs/internals/placement.md#copysets) has the rule. Who must save a change follows from the roll call: any set that it would not do without.
Three voters' servers are made such a set, so that every side of a partition that has a leader can loosen the copysets. Below 12 servers, where groups overlap in most members, nothing changes.

Old logs have neither of the two new commands, and so allow any holders, as they did. A table of format 10 or earlier opens with no copysets.

## What the model says

It runs `Copysets` itself on six servers and two maps, with a backup at any moment and up to three proposals, and finds no backup that opens without a chunk.
Each of eight omissions makes it find one: ignoring former copysets, not saving a retirement, doing without any rack, ignoring the proposal, ignoring the present copysets, doing without three voters, not saving a change, and counting an older position.
It takes the servers' stores to be intact, and leaves out fences, which the voter's tests have only for healing.

## What was given up

While servers keep their stores, the log opens wrongly in no history in which it used to wait. That cannot also hold when stores go back, for any rule that goes on without three servers.
The first version of the rule gave up more than it had to. [three-bad-disks.md](three-bad-disks.md) has what was closed since, and the proof for the rest.

## Cost and gain

Simulated, 24 servers in six racks at 50 frames a second. All power fails for 0.3 s, and a rack stays off for 8 s more:

| | Longest stall | Frames lost |
|---|---|---|
| f7c1d65 | 8.4 s, until the rack returns | 337 |
| With copysets | 0.89 s | 0 |

A claim on new holders waits for two more commits and an fsync. In one simulated run of `failure-at-peak.toml`, with disks of 25 MB/s and 40 frames a second, the longest stall stayed at 176 ms, and p99 went from 685 to 725 ms.

Voters first announced a widening as a loss of commands, so servers repeated every open claim. That took the log of `log-starved.toml` to 1,463 decisions in one second, where its test demands 1,500. They now repeat only the pending ones.

## Three servers in three racks

Twelve real servers in six racks lost power, and three with no seat stayed off:

| Off | The cut came | Writes |
|---|---|---|
| 9, 10, 11; or 5, 10, 11 | straight after a new cluster's first write, while each step waited for a tick | wait |
| 9, 10, 11 | 0.3 s, 1 s or 3 s after it | go on |
| 5, 10, 11 | later | go on |
| 6, 7, 8; or 7, 9, 11 | later | wait |

A new log allows any three holders. The leader proposes the first copysets, servers save them, and the leader forgets the former ones. With a tick before each of its steps, that took up to 0.4 s.
A backup from before then cannot show on which servers a history that went on has placed chunks, so no rule may do without three. The rule stays, but once every server has registered neither step waits for a tick.
What is left is three commits and an fsync, once in a cluster's life. `a_rack_may_stay_off_straight_after_a_new_clusters_first_writes` fails with the ticks.
After that change `scripts/repro/placement/copies-stay-in-one-rack` twice found its first put refused. That was a race in the script, which fills the voters' disks too and had to beat their next measurement.
It lost 1 of 45 runs on busy cores, 1 of 2 with a pause of 0.5 s, and 4 of 4 with 1 s or more. It now stages the case again.

Later, three servers are awaited if they share a group, as many do among twelve. They may be the only holders of an acknowledged chunk.

## `resume`

Three servers of one group, or two voters of seven, must still be awaited. `resume` tells each running voter which others to do without. It still needs a majority and takes its floor from all who answer, which `--trust-disk` does not.
Then it excuses the silent servers in the one roll call that `status` named, so a late copy of the command does nothing. They keep their say, and close the log if they return with a lost commit.

## The rules in detail, as of 0.3.0

### A log that went back

Each leader's first command begins an *epoch* with a random name, and a *position* is an epoch and an index. A voter tells its servers the position before each outcome and retirement. They save it
with the note, or before they carry out the retirement, move it only along one history, and show it when they attach. The log itself judges a position that a voter lacks, so a voter that lags raises no alarm.

| When | The log |
|---|---|
| A voter has taken part on trust: by `--trust-disk`, or because a majority of the disks could be old | Holds a roll call, and is in doubt until every server has answered or an admin excuses it with `resume`. A fenced one must answer too, unless it was drained or declared lost. So must each that a voter's cluster file lists, or that has connected to a voter. |
| The same, by `--trust-disk` on a folder that is no copy, or with `copysets = true` and at most two folders that are empty or [copies](../../docs/internals/consensus.md#copied-folders) | Calls only the servers that are not fenced. It is in doubt until at most two have not answered, or those include no [copyset](../../docs/internals/placement.md#copysets), or an admin excuses them with `resume`. |
| The voters went on [beside two empty folders](../../docs/internals/consensus.md#empty-and-damaged-disks) | Waits for `resume`. With `copysets = true` it waits only for every server, unless a third folder is a copy. |
| A server's answer, however late, is a position that the log lacks, or a successor's founding; or at any time three servers show such a position. Fenced servers and those that the log has never registered may answer too | Is in doubt for good. `recover` replaces it. |
| One or two servers show such a position outside a roll call | Gives no `not-found`, no listing and no feed, and leaves their claims pending. Writes go on. |

In doubt, it gives no `not-found`, no listing and no feed, takes no new ID and no retirement, heals nothing and releases no copy. Its voters then add their position to their Raft messages, and one with another history drops those.

Former voters that are restored together would revive the log as it was. So the leader sends its map to each silent former voter once a second, and such a server gives up its old seat.

### Copysets

A *copyset* is three servers that may hold a chunk together. Each holder of an acknowledged chunk knows of its commit, so a roll call can do without servers that include no copyset. It does so only with `copysets = true` in the cluster file.
From 12 servers on, the log keeps a copy of the racks, groups and voters, and two conditions on holders: whether they share a group, and how many racks they span.

| Holders have lately | As after | A roll call does without |
|---|---|---|
| shared a group, in three racks | ordinary writes | any two racks, or any servers of which no three share a group |
| spanned three racks | healing, unicast, a replaced holder | any two racks |
| spanned two racks | the same, with few racks or little room | any one rack |
| shared a rack | | any two servers |

- A claim that would make another set of holders is called pending and not counted, and the log *proposes* looser conditions. Every voter asks its servers to save that position.
- A proposal takes effect once the servers that have saved it include a present copyset, or three voters' servers. A roll call does without neither, so a log that loses the proposal hears of it. Servers then repeat their pending claims.
  Three or more servers that are at least half of a rack stand for its voters' servers.
- A retirement proposes the present copysets again, and is acknowledged when that takes effect.
- A roll call goes by the present and the proposed copysets, and by those that an entry has replaced which may not be committed. It counts fenced servers among the silent, and those that register with an empty or old store. An answer counts only from a server that has registered.
- The leader renews the copy when the map changes, in the same way, and tightens what no placement has needed for 5 to 10 s.

This protects any number of restored voters' folders while servers keep their stores. A store that is put back together with them answers without knowing, and [that can hide a commit](three-bad-disks.md#what-no-rule-can-close).
`state_machine/copysets/model.rs` searches the code itself exhaustively.
