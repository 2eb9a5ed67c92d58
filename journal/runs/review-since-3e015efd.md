# A review of the code from 3e015efd to c3218d3d

A model that wrote none of it read the round's riskiest code, and tried each suspicion on real processes or in the simulator. It found two bugs, and neither loses an acknowledged chunk or gives wrong bytes.

## What was read

| Part | Files |
|---|---|
| Recovery | `admin/src/recovery` but for its reports and mounts, the catalogue in `wire`, `placement`, `store`, `server` and `voter`, doubts, reports, new runs, the succession of a voter's folder, `salvage` |
| Versions | `wire/src/version`, the handshake, the frames, activation, labels, `upgrade` |
| Revoked servers | The renewal of keys, the guard, restrictions and their file |
| Chains | The rules and the driver of forwarding, the seal, the intake, `sender/chain.rs` |
| Joined claims | The joiner, the rule, pending claims |
| Hard disks | The arm, its thread, appending, the spindle, a server's set of disks |
| The mount | All of it |
| Python | Stagings, claims, transactions, the fsspec driver, masters, `aio` |
| Others | Holds, `tier`'s steps, the archive's cache, the roll call, the judgement of who is slow |

The detector's receiver, the congestion control, the voters' timing, the S3 gateway and the C library were not read.

## Bugs

| Bug | Fix | Test |
|---|---|---|
| `tier` sealed an inner folder of a staging or of `upload_folder` under its upload, which could then never be finished. The claim begins that folder's run long before its files come, and only the outer run was held. | An upload holds each folder that it claims. | `tier-seals-a-folder-of-an-upload`, which failed before |
| [A revocation that was lost shut running writers out for ever](../bugs/security/bug-lost-revocation-shuts-out-a-writer.md). | A client compares the withdrawn keys. | `lost-revocation-shuts-out-a-writer`, which failed before |

Claims also brought two limits that no page named. A folder's name may have 208 bytes, and its claim must fit in one chunk. Both are refused before any file is stored, and the reference now has them.

## Suspicions that were wrong

| Suspicion | Why not |
|---|---|
| A read of the mount with thousands of tiny frames has more slices than one `writev` takes | The FUSE library joins them. Frames of 1 to 600 bytes, 16 dimensions, several modules and hosts, frame 10^12 and a series that is evicted while open all read right |
| Joining moves claims ahead of a roll call or of the log's closing | The leader proposes those in entries of their own |
| A hard disk's second write of a chunk drops the copy's note | The new place keeps the old slot's note and receipt |
| A forwarder can be made to loop, or to index by a false count of hops | Each piece passes once, the next stop comes from the map, and the header's decoder bounds the hops |
| A staging's hidden claims show in a listing, a follower, `get -r` or the mount | None shows them. `runs` counts them, as it does parts |

One suspicion is unproven. If a voter's folder cannot be read for want of memory or descriptors just as its server promises, the promise names no table, and the successor starts without it. Stopping the voter frees its own descriptors, so a limit on the process does not stage that.

## Duplicates and leftovers

A search of all 1,366 files for runs of six equal lines found eight pairs that the round had added. Seven are in tests or the laboratory. The other is in the rule for old logs, which must not share code that may change.
Every public function and constant has a caller, though a dozen have only tests and examples. No crate depends on one above it.

What is left of the old recovery replays old logs, or accepts the options of old scripts. One counter, the sender's `nacks_heard`, was never read, and has been removed.

## Seed 612734 of the disasters

The judge was wrong. The operator named three running voters as lost, which is limit C2. Their log committed a put 30 ms before its client learnt of the successor, and the client was never answered.
A reader in a minority then got those bytes from a holder that had not been in touch since, which is a known issue. The judge dated the put by the client's map at its end, so it did not know that the old log had the write.

Dating every put by its start would excuse too much, since a new client starts with no log at all. So the judge now also asks the running voters, and dates a put earlier only if an earlier log has a record of its ID.
The seed's trace is the same line for line, and it passes. So do seeds 612700 to 612999, and all four planted flaws are still caught.

## The outside check's rule for withheld packs

The rule of 3e015efd allowed no withheld pack. It cannot come back, since the design now withholds an ID whose unmarked copies disagree. But its successor allowed any pack of a series with two writers, which every such series has.
A withheld pack was never acknowledged, and no link follows it. So the rule now demands two offers of frames in that very block and module, of which no client had seen any.

One record of `series`, with seed 7001, kept every rule and withheld nothing. A false report of a withheld pack was then added for each of its blocks:

| Rule | False reports caught |
|---|---|
| Before | 0 of the 54 tried |
| Now | 1,054 of 1,077 |

The other 23 blocks did have unanswered frames. They include all seven whose writes failed while the log was lost. No truly withheld pack has met the new rule yet.

## The lowered loads of the fit

[Three loads were lowered](../decisions/simulated-processors.md#after-the-transports-redesign) by 25 to 27%, when the fit moved from a Zen 5 to a Zen 3. That does not flatter the costs.

- A byte costs about 0.7 as much on the Zen 5, so the loads keep the processors about as busy as before.
- The fit finds prices, and no capacity. No price of a byte fell, and bytes are what these loads mostly pay for. Eight other prices fell, such as those of a call and of a disk's batch, by up to 38%. The loads of small chunks weigh most on those, and were not changed.
- A busier node is cheaper for each byte, so a fit to lighter loads errs on the dear side, if at all.

| Simulated with today's costs, 1 s, one run each | 800 chunks a second | 1,100 |
|---|---|---|
| `busy-writer`: CPU s/GB; cores in all | 8.1; 26 | 7.3; **32** |
| `busy-servers` | 5.1; 16 | 4.9; 21 |

So the model itself says that the first would have filled the machine. For the second it sees no obstacle, and no record says how the real run fell behind. The held-out load was lowered too, so no check of the fit goes beyond 3.2 GB/s for one writer or server.
A simulated writer of 20 GB/s is six times that, and its figures are an extrapolation.
