# Checking the promises from outside

**Problem.** The checker, the loads and the system were written together, and share blind spots. Loads keep one client for a whole
run, and never act on what `status` or `drain` tells them. Users start a new client for each command, and do.

**Choice.** More rules in the checker would not have changed who makes the calls. So `scripts/black-box` uses only the command
line, and has a small judge of its own. Three of the four bugs that this round found in the system needed it; see
[bugs-found.md](bugs-found.md). No run of the real system gave a wrong answer or lost a chunk.

## Every run of `chaos.toml` on the relay

Each offers 12,000 frames. Apart from the checker, a script with no excuses compared the records with the disks: for the runs on
the shared machine, every acknowledged chunk was read back and had three good copies.

| Code | Machine | Seeds | Violations | Writes unsettled | Frames over 2 s late |
|---|---|---|---|---|---|
| 4c15de6 | shared, three at once | 1 to 5 | 0, 0, 0, 0, **53** (`surplus-freed`; fixed) | 0 | 1,130 to 3,301 |
| with the tuned rate control | shared, two at once | 1, 2 | 0 | 0 | 358, 337 |
| 21028f8 | shared, load average over 300 on 32 cores | 1 to 5 | **2, 4, 0, 127, 75** | **961 to 3,073** | 4,899 to 7,644 |
| 21028f8, the same binary | 8 cores for each seed | 1 to 5 | 0 | 0 | 254 to 328 |
| 308859b | 8 cores for each seed | 1 to 5 | 0 | 0 | 244 to 344 |

The third row's violations are all `majority-writes` and `unavailable-has-cause`: waits of 4 to 14 s. Changes to rate control had
just landed, so it could have been a regression. The fourth row says that it was the host: there, a killed server took up to 3 s
to start, and leaders changed every few seconds with no fault. We did not separate the processor's share from the disk's.

## Every run of `scripts/black-box`

| Code | Machine | Passed | Failed |
|---|---|---|---|
| 4c15de6 | shared | 10 | `voters_die_for_good`, `add_and_drain`: two bugs |
| before the fix of the full disk | shared | | `full_disk_after_a_fence`, written to fail there |
| with those three fixes | shared | 8 | |
| 21028f8 | shared, beside the third row above | 15 | 3, each by one put that timed out, in three separate clusters within the same 13 s |
| 308859b | 8 cores, two at once | 13, and 3 whose results were not kept | 2: `status` hid a dead seat |
| with that fix | shared | 12: those two four times each, and four others | |

`add_and_drain` was itself wrong once. It wanted a drained server's disk to be empty, which nothing promises. It now wipes one
drained server and puts the other back, and makes the same demand after that.

## Changed tests, checked by someone who did not change them

| Change | Needed? | As strict? |
|---|---|---|
| Repeated kills of voters are not drawn with two lost disks (seed 5551) | Yes. Two wiped voters and a third killed 50 ms later never recover in the simulator: the price that [consensus.md](../docs/consensus.md) states. With a pause instead, every promise held. | Yes, for what is promised. Those seeds get pauses, and kills are still drawn with one lost disk. |
| Drains replaced only faults long enough for a fence (seed 9097) | No. The checker did not know of drains, and the draw was narrowed to suit it. | **No.** It dropped 14 of the 24 pairs of length and `repair_after`, and with them most drains that are called off midway. **Restored:** all are drawn, and the history names the drained server, which alone is excused for freeing its copies. |
| The hung voter's fault repeats | Yes. A `slow_disk` hangs only seven times in ten, so the test hung on one draw. | Yes. The assertion and its time are the same, and the hang can only begin later. |
| The relay's meter keeps datagrams and streams apart (36cb3fe) | Yes. One window put late datagrams at a ping's time. | Nearly. Datagrams, which carry all data, are counted in full however late; `a_real_burst_shows_in_full_however_late_it_is_counted`. A late one can miss the writer's stream bytes that have left the window meanwhile: pings and requests. In the simulator nothing is late. |
| `add_and_drain` wipes one drained server and puts the other back | Yes. [The promises](../docs/promises.md) say that a drained server keeps its copies. | Yes, for what is promised. No record may name a drained server, and the disks must still match the records exactly. It now also shows that a server put back frees its surplus. That a drain frees no space is a limit of the system. |

The runs on separate machines are in [docs/many-machines.md](../docs/many-machines.md).

## Two excuses of the checker that were too wide

Someone who wrote neither reviewed the checker's new excuses for a rolled-back holder and a drained one. Both were needed, and both also let off a holder
that was cut off throughout, which no release could have reached. Each now needs the fault to have ended, a later placement without the holder, and a
moment with the majority in between: `a_holder_that_no_release_could_reach_is_not_excused`. The same reviewer accepted that the switch model drains a queue at the link's present speed.
With the narrower excuses, 10,000 seeds pass, and so does `overlapping-faults.toml` with seeds 108, 113 and 114.
