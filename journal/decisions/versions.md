# One active version, kept in the catalogue

## The problem

An upgrade needed every node to stop at one moment. Three numbers had to match exactly (the datagram's, the stream's and the voters'), two releases both called themselves 0.2.0, and peers that
differed said `no-majority`. A voter skipped the rest of an entry that it could not decode, so mixed voters would have diverged with one line in their logs.
The cure is one version for the whole cluster, which an admin raises when every server can follow, as CockroachDB and Kafka do. [docs/internals/versions.md](../../docs/internals/versions.md) has the result.

The first release with this has only version 1. What matters most in it is therefore what the *older* side of an upgrade must do, since that cannot be mended later.

## Where the version lives

| Option | Verdict |
|---|---|
| A field of the map | Servers save the map, so they would have it. But a map is not known to be on most servers, so `recover` could found a successor in a version that a returning server has left behind. It also changes three stored formats |
| Each server's store label | The same doubt, and one more thing to agree |
| **An entry of the catalogue** | Chosen. It is on most servers before it is acknowledged or said, and `recover` inherits it with the orders. No format but the state machine's changes |

A registration carries the server's build: its release, and the range of versions that it supports. The rule records the build only when it opens a session, since a late duplicate may come from the build before.
Going back is a restart, which registers again, so the range of a server is always that of its running process. If a server goes back just as a version is activated, the rule refuses its registration, its voter stops at the activation, and the process ends.

The label then gets a copy, only so that an older release refuses the folder before it touches it. It rides on the job that saves the log's binding, which already reaches every disk and is retried.
A refusal by the label exits 2, which systemd does not restart. A refusal by the log exits 4, which it does: that is one voter's word, and a stolen key must not stop servers for good.

An activation is not signed. A stolen voter's key could propose one, but only of a version that the leader's own build supports. `recover` leaves out an activation that only one of several servers has, if its own build lacks that version.

## How a stream agrees

| Option | Verdict |
|---|---|
| ALPN picks the newest common version, for the stream's life | Two new nodes would write version 2 before its activation. If it picks the active one instead, the voters' streams stay in version 1 until they break |
| A greeting in each direction | The opener must wait a round trip for it. It cannot write its oldest meanwhile: in the second upgrade, servers have dropped the version that a new client would begin with |
| **An ALPN name for each range of versions, widest first, and a version in each frame** | Chosen. The handshake gives the intersection at no cost, and a stream changes its version in mid-life |

To name a release that shares no version, both ends fall back on one last name and exchange three numbers. Offering the old `chunkcast/12` as well would have needed code for old peers, and the old side would have
seen a silent close in place of its warning. So the alert `no_application_protocol` stands for "0.2.0 or earlier". That alert is not authenticated, so it changes only the error's words and kind.

## Datagrams

A server answers in the version that it last heard from that address and key. My first plan was the lower of that and the active one. But a client that is one release *ahead* of an unfinished cluster writes its oldest,
which is above the active one, and could not read the answer. A pure mirror serves both. Clients do not mirror, or two new nodes would hold each other in the old version for ever.

## The log

| Option | Verdict |
|---|---|
| New voters skip a later command before its activation, just as old ones do | Safe with no check, but a command that was added without a version would still make voters diverge silently |
| The leader checks the entry after joining, which costs next to nothing | The batch of the bad peer is by then mixed with others', whose loss nobody would report |
| **The leader decodes each forwarded batch as it arrives, with the applier's own decoder** | Chosen. It closes that peer's stream, which is how a sender learns of any loss |

One bit of an entry's first byte says that its leader made this check. Only in such an entry does a voter stop, so old logs replay as they did.
A batch that decodes can be poison too: forged registrations and then `Activate(99)` would have stopped every voter. The leader therefore also refuses an activation that its own build lacks.
Commands that the leader proposes directly, such as fences, used to bypass the intake's check of `Command::since`. That did no harm, as every command is of version 1. They now pass the same check in `propose_own`, all but a retirement, which is one fixed command.

## The guard

Samples of bytes show a change only where they reach, and the messages have several hundred variants. So the guard walks each type's `Deserialize`, taking random variants until it has seen all, and writes a line for each struct and variant.
`serde-reflection` does the same, but needs every nested enum listed by hand, private ones too, and a new one would go unnoticed. It misses a change of the rule or of a field's meaning, and rows that are put together by hand unless they have a sample.

## The second build

A cargo feature would have put a pretend version into four crates of the product. A patch of 110 lines keeps it out, and is the worked example too. The simulator instead lets a thread pose as another build, since stores and appliers ask for the build far from any configuration.

## Results

`scripts/upgrade`: 12 servers in 6 racks, frames of 250 kB, 96 s. That is 18 restarts of a rack, three of them with the leader killed as well, and a fourth kill after `finish`. Two of three writers stay on the old build.
It ran on three to six cores of a crowded machine, so the rates say nothing of the product.

| | Peak, MB/s | Offered | Frames | Lost | p99, longest, ms | Voters' tables |
|---|---|---|---|---|---|---|
| Unicast | 140 | 104 | 44,397 | 0 | 122, 481 | 5 equal at 49,192 |
| Multicast through a relay | 103 | 76 | 32,598 | 0 | 189, 583 | 5 equal at 33,438 |
| Unicast for 60 s, after the formats were frozen; the old side is a debug build | | 113 | 30,027 | 0 | 104, 391 | 5 equal at 33,128 |

It found nothing to mend. So I checked with `strace` that it is not vacuous: a new client's datagrams begin with 9 both ways before `finish` and with 10 after it, and an old client's still with 9.
An old server that was fenced during the upgrade ends with `the cluster runs version 2`, and one on an upgraded folder with the release to start.

Against the real 3e015efd, `put`, `get`, `status` and `doctor` name its release, and so does a new server's log. Its own clients still say `no-majority`, which cannot be changed now.

Of the simulator's first 830 upgrade seeds, 827 passed. In the other three an old build refused its folder while no voter ran. The one that I traced had a real activation, which the simulated admin had missed, so it now looks when a voter ends too. Three planted flaws are caught: writing the new version early, activating without every server, and answering old clients in the new version.

**The cost.** The leader decodes each forwarded claim once more. By a rough profile of `bench-log` that is about 5% of its thread, which leaves it level with the busiest follower. If the leader becomes the limit, check the joined
entry instead, and decode on arrival only after that has failed once.

## Version 2

It only appends to version 1, and the guard checks that each old line is still there. So no message needs two encodings.
A new cluster must not wait for `upgrade finish` to get the mended rules. Proposing `Activate` with the first catalogue would have needed no new command, but the first listings would then follow the old rules, which count servers that were drained long ago. `BeginIn` raises the version before them.

## Not done

- Servers log the machines of old clients, but `upgrade status` does not list them.
- A log begins in version 1, and takes the newest with its first catalogue. The release that drops version 1 must begin in its oldest, and say what it does with a log that never finished an upgrade.
- Formats that clients exchange (manifests, packs, archives) are outside the active version and the guard.

## The tests

| | |
|---|---|
| `scripts/upgrade BINARY "$(scripts/build-next-version)"` | Two real builds at three quarters of the peak: upgrade, go back, upgrade and finish, while leaders are killed. It compares the voters' tables. |
| `scripts/repro/run older-release-is-blamed-on-the-network` | A real build of 0.2.0 is named in errors, `status` and `doctor`. |
| `chunkcast sim --from 9000000` | The same restarts among the usual faults, with an admin who may finish too early. Only the versions' numbers differ there. |
