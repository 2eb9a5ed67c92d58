# One way to become a holder, and one way to lose a copy

**Problem.** Five things create or move copies: a write, a retry, a rebuild, a drain, and a server that
comes back. Each can race with the others and with a crash. A release meant for one claim must never
free a copy that a later claim rests on, and a late duplicate of a released claim must never count.
This was settled on paper before any code, so the numbers here are arithmetic.

**Options.**

| | State in the log | Weakness |
|---|---|---|
| Remember each released claim | a tombstone for each surplus copy, kept for an unknown time | when may one go? Any answer is a clock |
| Exactly-once numbers: the log takes only the next | 8 bytes a server | one dropped batch blocks all later claims of that server, and a repeat needs its old outcome remembered |
| **Rising numbers, and a repeat is a new claim** | 8 bytes a server | a repeat costs a log entry |

**Choice.** The third. The log ignores any number that is not the server's highest so far, and computes
an outcome from its present state, so it remembers nothing about finished claims. The server hears only
the outcome of its newest claim for a chunk. Both safety rules then take one comparison each.

Because a repeat is just another claim, so is everything else. A rebuilt copy is claimed like a written
one, and the rule lets it replace a holder that is not sound. A server back from a fence claims its whole
disk again and is told which copies to free. There is no "move" or "delete" command to get wrong.

**Old disks.** Three ways to notice that a server's disk is an older copy of itself:

- *A boot counter* misses a copy taken during the same boot.
- *Compare the disk with the log at every start* needs an index by server, three more writes for each
  record, and 1.5 million comparisons at each restart.
- *A mark*: the store counts durable writes, claims carry the count, and the log keeps the highest. It
  costs 12 bytes in each batch. This is what we use.

**A wrong first draft.** The mark was a plain count. Two histories can branch from one old copy, and the
abandoned branch may count higher than the one that claimed; restoring it would pass. The mark is now
(session, count), and a session is on the disk before anything is claimed in it.

**Cost.** A rolled-back server reads its whole disk again before all its copies count. At 100 MB/s a
shift's 5.8 TB take 16 hours, and healing from the other holders will usually be quicker.

## The rules in detail, as of 0.3.0

### Attachment

Every server and client uses one voter, and within a few seconds opens a stream to each of the others, which it keeps on `Standby`.
The voter in use sends changes of the `Map`, and of its `LeaderStatus`, which says whether a leader is in touch with a majority, what the log waits for, and which foreign servers a writer must ask.
[`wire::timeouts`](../../crates/wire/src/timeouts.rs) has every value below, with its reason.

| When | The node |
|---|---|
| Every 400 ms, or 100 ms as a client that is writing | sends a `Ping` |
| The voter owes answers, and has sent none for longer than usual (10 to 400 ms) | sends one out of turn |
| No `Pong` and no other answer for longer than usual (20 to 400 ms; out of turn, four times the slowest pong of the last 30 s if that is less, and 8 ms at least), no leader for 600 ms, or the voter says that it has got no commit for 150 ms while the leader makes them | pings the other voters one at a time, and moves to the first that has a leader |
| Its first choice answers a routine ping, 5 to 10 s later | moves back |
| No leader anywhere for 800 ms, and no sign of a majority | asks storage servers for a newer map; after 150 ms if no voter has answered a new node. It follows only a voter's, and tries the voters for which any other shows [voter certificates](../../docs/internals/security.md#voter-certificates) |
| No leader for 900 ms | as a server, refuses new offers as `busy` |
| A new proof of a majority is 1.1 s overdue, and the node was running for 600 ms of that. The last proof is then 1.4 s old at a writer, and 1.7 s at any other node | says `no-majority` |
| The same, but the last proof was delayed on its way, or pongs show a growing queue | waits twice that delay, up to 1.6 s. A write waits at most 1.7 s for a proof, and is then `busy` if it began within 1.7 s of the newest |

Voters probe each other five times a second, and each `Pong` says how long ago the voter last had answers from a majority that can
vote. The node dates that proof from when its own `Ping` left. So one slow voter or a long election does not cause `no-majority` (a majority that is silent for 1.4 s [does](../bugs/consensus/bug-slow-majority-or-none.md)), and no
delayed message can renew a proof. In a cluster of over 64 servers, servers wait longer in proportion before they move or open a stream.

### A server's session

After each start a server sends `Register` with its disk's incarnation and *mark*, a counter that grows
with every durable write. Each claim carries the mark too, so the log can tell an old copy of a disk:
its mark is lower than one that was claimed with. The log answers with a session and an incarnation,
which is new if the disk was empty or old. The server saves both before it claims or takes writes.
A server on real folders sends it as `RegisterAt`, which adds where each store lies, and is refused while [a disk is not mounted](../bugs/recovery/bug-04-late-mount.md).
Voters pass that on to all servers as `Sites`, from where `recover` gives it to a successor.
Each report to a successor names the earlier sites that it has not confirmed, and is not taken while a store lacks one of their mounts.

After a fence or a new incarnation (a *session expiry*), the server verifies and claims all its copies again, in
the background. The log keeps those that are still needed and releases the others.

Whenever its route to the log or its session changes, a server first sends `Progress`: its session, its marks, its last claim and its
[position in the log](../../docs/internals/placement.md#a-log-that-went-back). It counts as up only in the session that the log has open, and until its stream closes. A process whose session
another has taken is told so at its next ping, and registers again. If the log has had later marks or claims in the same session, the machine was resumed from a snapshot of its
memory. The voter answers `WentBack`, and the server takes new incarnations. It does the same if the log has a claim that it never made: a claim's number ends in a 14-bit checksum of the process's claims so far,
and the voter repeats the last number that the log has.

A server whose disk has failed, or has not finished a job for 60 s, stops pinging, so that it is fenced
and its copies are rebuilt. It still serves what it can read.

### A copy

| State | Entered when | Left when |
|---|---|---|
| Checking | bytes came from a writer or a holder, or the copy is on the disk | it is verified and fsynced (Claimed), or found bad (Damaged) |
| Claimed | | the log says `Holder` (Noting), or `Surplus`, `Conflict` or `Expired` (Freeing), or a writer sends the chunk again (Checking) |
| Damaged | | the log says that the chunk is whole without it (Freeing), or good bytes come (Checking) |
| Noting | | the note is fsynced. The writer is told, and the copy is served from now on |
| Freeing | | the copy is gone |

A claim is repeated when the voter, the leader or the session changes, or when the voter's status counts a loss: a broken stream to the
leader, a full queue, or a snapshot that skipped outcomes. No timer repeats a claim that has had no answer. A server has at most 256 claims
on their way, plus as many as the log has answered in the last 300 to 600 ms, and the rest wait in its memory.
Each repeat has a new, higher number. The log ignores a number that is not the highest that it
has seen, and the server ignores the outcome of any but its newest.

The first two claims of a chunk of 1 MiB or more decide nothing, so the leader lets them wait up to 10 ms for any command that does.
