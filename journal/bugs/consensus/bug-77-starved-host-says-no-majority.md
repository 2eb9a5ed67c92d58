# Bug 77: a cluster that was short of processor time said `no-majority` and `unavailable`, and collapsed

**How it showed.** With no fault, on hosts with far too little processor time, writes were told `no-majority` and reads `unavailable`, where `busy` is promised. Goodput fell to about 1 MB/s or less.
The outside check's `starved` showed it on real processes.

**Cause.** A proof of a majority that was 1.1 s late counted as none, and a read took slow servers for servers out of reach. The overload also fed itself. Writers repeated and rerouted their writes, and every node
replaced its silent streams and asked servers for a newer map. Those handshakes took the time that the voters lacked.

**Fix.**

- Late proofs mean `busy`, as for [bug 76](bug-76-no-majority-behind-slow-voters.md). Late pongs from most voters do too, since a starved voter's own proof is as old as its stall.
- A call that would end as `unavailable` is `busy` if a voter's pong or handshake, or the client itself, was over 400 ms late during the call or in the 3 s before it.
- A node replaces one silent stream at a time, none while late proofs keep coming, and seeks no map while its voters show a majority.
- Writers of small chunks take the delay of the proofs as a sign of congestion (`sender/restraint.rs`). A late proof halves a ceiling on the window of writes, and an overdue one pauses the writer.

| In the simulator, seeds 3 and 4 | Before | Now |
|---|---|---|
| `starved-host-says-no-majority.toml` | about 1 MB/s | 8.8 MB/s, no violation |
| `starved-host-collapses.toml` | 0.6 MB/s or less at worst | 3.7 to 3.8 MB/s, no violation |

**Tried and dropped.** Holding back writers of large chunks too. After links had crawled for 1.5 s, five times as many frames were late.

**Cost.** A writer whose proof is overdue sends for only 100 ms in every 1.1 s, and its window takes some seconds to grow back. A read of a chunk that is truly out of reach can say `busy` just after a stall. No format changed.

**What is left.** In `starved`, each server has a seventieth of a core, and may not run for 2 s. Reads there are now `busy`. But nearly nothing is stored, and some writes (215 in one run and 1,252 in another on a crowded machine, against over 3,000)
[still say `no-majority`](bug-slow-majority-or-none.md).

The costs that were fitted later starve `starved-host-collapses.toml` far more, and it collapses again. Seed 1 once left a writer without an answer for 12 s.
In that stall, 800 reads made the servers look up 45,000 IDs, since a read asks every server when the log is slow. A reader that has seen strain now waits up to 1.7 s longer for the log, so a read with a short timeout can fail where a search would have served it.

| Seeds 17 to 48, fitted costs | 3e015efd | Before this | With it |
|---|---|---|---|
| Writes acknowledged of 16,000, mean | 5,990 | 6,236 | 6,910 |
| Reads refused, of 25,600 | 6,166 | 6,083 | 4,192 |
| Elections | 20 | 18 | 12 |
| Seeds with a violation | 2 | 2 | 3 |

So it eases the collapse and does not end it. Those three seeds say `no-majority` wrongly, and the collapse also comes with no readers. The script's two seeds pass, but about one in twelve would not.

**Test.** `scripts/repro/consensus/starved-host-says-no-majority`, `starved_voters_whose_own_proofs_are_old_are_slow_until_those_stop_being_renewed`,
and `late_proofs_slow_a_writer_without_stopping_it_and_prompt_ones_release_it`. With writers that do not hold back, the script fails with 1,497 `no-majority`, whereas bug 76's test of dozens of writers still passes.
