# The check after upgrades under load and revoked servers

Somebody who wrote none of the code checked a record of clients' calls under faults on d027bcc1, the last change of the product's code.
The record shows no loss and no wrong answer. It shows [two late answers, a slow `recover` and one wrong piece of advice](#what-was-not-right).

## The record

The load and the rules are those of [the last check](check-after-the-transport.md), with new seeds and debug builds. Three runs at a time shared six cores with the test suite.
No rule was changed, and four were added. Each client now also reads recent IDs through S3, and one asks for `upgrade status` and `top`.
Every disk is an ext4 image, and a power cut drops what was not synced. The faults come once each, in order. "Forward" is a `--unicast` cluster.

An *upgrade* goes to the build of `scripts/build-next-version`, two servers at a time. Two go back once, and an early `finish` must exit 4. The leader loses power within 0.3 s of the start of the real `finish`. The load's clients stay on the old build.

| Seed | Transport | Servers × disks | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| 96001 | forward | 8 × 2 | `finish` with nothing to do; the ordinary faults; one disk dies on each of two servers; one hangs on each of three, and then all lose power | 40,001 | every rule kept |
| 96002 | multicast | 8 × 1 | Half upgraded: a cut, and a power cut with `resume`. Then upgraded: a renewed key, the leader loses power as it changes seats, multicast fails, and `recover` beside a revoked server that still runs | 48,627 | two late answers |
| 96003 | forward | 9 × 2 | A revoked server, a renewed key, three voters destroyed, a partition during each of three tries of `recover`, `salvage` | 31,855 | every rule kept |
| 96004 | forward | 8 × 3 | Half upgraded: a revocation during a cut, a newcomer's death, leaders killed in turn. Then upgraded: a power cut with two voters emptied and `resume`, old disks beside current ones, all voters' folders put back and `recover` | 49,705 | every rule kept |
| 96005 | multicast | 9 × 2 | Seven voters. A renewed key, a revoked server, a newcomer's death, rot, full disks, a killed client, a revocation followed by a power cut and `resume`, slow links. A cut and a loss of packets lasted under a second each | 44,008 | every rule kept |
| 96006 | multicast | 9 × 1 | A newcomer's death; three servers return after `recover --adopt`; `salvage` | 21,793 | every rule kept |

That is 235,989 calls, through 4 recoveries and 2 upgrades. No run was repeated.
In a *newcomer's death*, two voters lose power, and so does the first server that takes a seat, within 0.6 s.

| Promise | What the record shows |
|---|---|
| An acknowledged chunk is read at the end, and lies on its three servers after a power cut | 47,929 final reads, and 34,674 chunks found on the disks |
| A revoked server counts as dead (new rule) | None of 1,389 new chunks named one, although it went on running, once through a power cut and once through `recover` |
| Clients get the new datagram key without a restart (new rule) | None of 1,228 puts, some seconds after a revocation, failed for want of service |
| The active version rises only with `finish`, and never falls (new rule) | 245 answers of `upgrade status`, before and after recoveries |
| S3 reads a doubtful run's known chunks (new rule) | 18 of 18. The last check's refusal did not come again |
| A death during a change of seats does not stop the log | The log answered within the 20 s allowed, in all four cases |
| With no multicast a writer sends at most 1.1 bytes a byte | 1.011 in each run, before the load |

Five lies were planted in a trial's record, and the checker named each: other bytes, a false `not-found`, an empty disk, a revoked holder and a false version.
Eight trials on earlier builds, with seeds 95001 to 95008 and 285,381 calls, kept every rule.

## What was not right

- **Two late answers.** In 96002, two `put` commands with a timeout of 4 s said `unavailable` after 5.2 and 5.3 s, during `recover`. The answers were right.
  Their time includes starting a process, the machine's load was near 200 on 32 cores, and that run's Python clients stood still for up to 2 s. So the machine is the likely cause, which is not proved.
- **A slow `recover`.** In 96002 the command took 61 s, and returned about 43 s after the last server had reported. New runs took writes from about 13 s on. The same fault took 4 s in a trial on a quieter machine.
  It printed no progress in those 43 s, so they probably went into the closing report (`Lacking::find`), which looks at gaps and files. That is not proved.
- **`status` blames the MTU for a revoked server.** In trial 95008 it said `packets of 9000 bytes do not reach server:0. Raise the MTU`, after a `recover`, while that server ran with its revoked key. The network was sound. The six runs did not show it, and no fix was tried.

## Not covered

- High rates, and so full ports, credit under congestion, overload and floods of the log. Rate bounds. Release builds.
- Hard disks, and so all changes to their store.
- Whether `top` names the right cause. The record shows only that it gives a documented answer.
- A thief who uses a revoked key: the revoked servers ran the product unchanged.
- Clients of the new release under load, and clusters of 0.2.0 or earlier. Old folders.
- NAT, two cards, host names, the mount and `aio`.
- A recovery with no majority of servers, and a run whose only record is at the end of a voter's log.
