# Power cuts with bad disks, and a log's first opening

An independent attempt to break [the rule for empty and damaged voters](../decisions/empty-and-damaged-voters.md) (7f0f8b20), the choice of a successor's voters (851c5e9c, 2832eab4) and the wait of a first log (d4764dc8).

| Tried | Result |
|---|---|
| Ordinary seeds 7,300,000 to 7,300,999 and heavy seeds 27,300,000 to 27,300,199, at d4764dc8 | All pass |
| 1,400 simulated runs of four power cuts on 3 to 9 servers, with retirements, seats on the move, and as many empty or old disks as are promised | No wrong answer. One stop, the second below. `lab/sim/tests/power_cuts.rs` has this draw, less that case |
| 80 with two empty disks, one old, and the other two voters cut off before; or one of each, of three | On 6 to 9 servers a log that lacked commits stayed shut. On 5, chunks were denied whose three holders were the three bad disks. On 3 and 5, retirements were undone. No disk knew of either |
| 16 of that mix, in which two servers joined after the old disk's time | **6 deny acknowledged chunks**, the first below |
| Real servers, with a file flipped, cut short, zeroed or removed in each of two voters | [Two faults](../bugs/consensus/bug-bad-row-stops-a-restart.md) in 3 runs. After the fix, 24 of 24 pass |
| Real first starts of nine servers: one or four are late and named in `--lost`; a power cut empties two voters meanwhile; two register and leave | Shut until then, open afterwards, and the late ones join |
| 851c5e9c and 2832eab4, by reading only | Neither can loop or touches an answer. `recover` asks for at most 30 s |

The model had no empty folder together with a change of seats or a floor that falls, and no damaged folder that opens again. Fourteen such searches, of up to 13 million states, break nothing.
One more, two damaged folders of five that both open again, did not finish in 100 s. The model still lacks three voters that have been four.

## What stays open

1. **A roll call cannot wait for a server that the log has forgotten.** Of five servers, 3 and 4 are cut off, and 5 and 6 join and take seats. The power fails; 0 and 2 come back empty, and 1 with its disk from before the joining.
   Then 1, 3 and 4 elect a leader, hear all the five that they know, and open. Chunks with sound copies on 5 and 6 are `not-found`, though both run. All 16 runs ended with a cluster that took no writes; those that we read said `no-majority`, not `log-went-back`.
   The rule before 7f0f8b20 waited here. Until 5 or 6 is heard, the five have the disks of a cluster that lost two folders before anybody joined, which must go on. It [now takes](../decisions/three-bad-disks.md) an image of the whole disk, and newcomers that are silent and in no cluster file.
2. **Two empty folders of four.** With no server to spare, a voter that was away for `repair_after` gives up its seat on its return, and four vote for about half a second. Two that are emptied then leave no majority.
   Waiting a moment for a returning voter would make that rarer. It cannot go altogether, since a lost seat is renewed in the same way.

A third point, that a server freed a retired run's copies before it saved the log's position, is [fixed](../bugs/placement/bug-freed-before-the-position-is-saved.md).
