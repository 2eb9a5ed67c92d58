# Followers that are left behind, and three tests that had been eased

## The problem

Eight real servers on ext4 images took 50 frames of up to 4 MB a second, through 19 grey failures. No frame was lost. But three cases had waits over 1 s, besides a restart of all servers: the leader's disk frozen (2.0 s), and 30% loss to or from the leader (1.2 s each).

We guessed that nodes waited for the stalled leader to hand over, which takes 2 s. That was wrong: the simulator showed that the long waits *began* with the hand-over.
The former leader cannot make the new term durable, so it never answers its successor's first entry, and gets no more. It still hears heartbeats, and says that it has a leader.
Its nodes left only when it was 1 s behind, and had then been without a leader for 0.6 s. A follower whose stream of entries waits for TCP's timeout is in the same state.

## Options

| | |
|---|---|
| Hand over sooner | Not built. It would only move the wait. |
| Lower the limit of 1 s on lag | Not built. Under overload all voters lag, and would all say that they have no leader. |
| **A voter that learns of no commit for 150 ms, while heartbeats tell of more, says so** | Chosen. It keeps its leader, so a node moves only if another voter is better off. A voter that is merely slow still advances. |

## Measured

The longest wait in ms, simulated: the median of 20 seeds, and the worst. The build is the same, with the rule off and on.

| | Off | On |
|---|---|---|
| The leader's disk hangs | 1,729; 1,749 | 153; 463 |
| 30% loss from the leader | 293; 621 | 217; 621 |
| 30% loss both ways | 561; 876 | 549; 1,208 |
| The same for a follower | 475; 609 | 475; 609 |

On real processes, on a busy machine, with no frame lost in any run:

| The longest wait | Before, one run | After |
|---|---|---|
| The leader's disk is frozen | 2.0 s | 0.67 s, one run |
| 30% loss from the leader | 1.2 s | Ten runs: nine of 0.40 to 0.89 s, and **one of 1.24** |
| 30% loss to the leader | 1.24 s | Three runs: 0.77, 0.96 and **1.34** s |
| 30% loss to a follower | 0.83 s | 0.62 s, one run |
| All servers are killed and started | 1.6 s | not run again |

The other 14 faults had waits of 0.05 to 0.74 s before, and were not run again. The run of 1.24 s was not traced.

**Loss *to* the leader still costs over 1 s at times.** The lead moves in 0.3 to 0.7 s. The former leader's server is then a holder that hears the verdict late, and a writer gives such a holder 400 ms or more before it sends the chunk again.
That patience is learnt, and the one bad holder stretches it. [A patch](../patches/straggler-teaches-nothing.patch) learns nothing from a holder that is late twice in a row. It is not merged: 80 simulated runs kept their medians and their worst, and five real ones had 0.73 to 1.46 s.

## `resume`

It counted 3 s of silence from its own start. Now the voter counts them (`voter/src/silences.rs`), and begins again if a latecomer answers. With a plain server off it takes 0.1 s, and took 3.2.
With a voter off it still took 4.9 s, for three reasons. A new client looked for a leader for 1.5 s before it asked for the status. The roll call counted the same silence again. And a listing that overtook the roll call waited out its 3 s.
We mended the second twice before we saw the third. It now takes 0.5 s, with the election.

## The three tests

| Test | Now |
|---|---|
| The simulator's lossy stream | As it first was: a stall is drawn whole, and may outlast its fault. That is harsher than TCP, but a new stream would pass, so it demands nothing impossible. Seed 4,000,000 passes, with the rest of the first 120. |
| The checker, beside a lossy link | Such a voter is slow again, and not down. Then 2 of 520 grey seeds failed, 4,000,187 and 4,000,209, both by `no-majority`. Each has three voters, of which one is wiped or rolled back and the rest are lossy. A writer must report a cut within 2 s, and cannot tell it from streams that have stopped. So **one excuse remains**: the simulator records each stall of 0.6 s or more, and the voter counts as down for that time and the usual 2 s, while the fault lasts. Two such stalls in a row outlast a proof. Real runs have no such record, and so no excuse. Somebody else has yet to check this. |
| `second-choked-leader-stalls-ten-seconds` | One long-lived client writes again. It passed 18 runs of 18, with stalls of 0.4 to 3.2 s against a limit of 5. The former failure was never traced, so the rule above is only its likely cure. It stays out of CI. |
