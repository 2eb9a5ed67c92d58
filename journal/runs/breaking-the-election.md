# Breaking the catalogue and the election

An engineer who wrote neither [the catalogue](../decisions/catalogue.md) nor [the election](../decisions/recovery-election.md) read both, attacked them on real processes, and reviewed the tests that their authors changed.

## What was found

Each script is in `scripts/repro`, and said `BUG:` before its fix.

| Bug | Cause | Fix | Script |
|---|---|---|---|
| An interrupted `recover` made an acknowledged chunk `not-found`. | The successor had taken over the only table, so the next election refused it as one of another epoch. A run that only the table knew then looked new. | A table says which epoch it continues, until its log has acted. | `interrupted-recover-forfeits-the-table` |
| An old store beneath a mount ended the doubt. | A lost server holds up no witness's report, and the witness then forgot the mount. | The log first lists that disk as missing for good. | `old-store-reports-and-is-declared-lost`, `old-store-returns-after-its-witnesses` |
| A forced election barred a disk that had promised, and `recover` never ended. | It barred every disk that was listed as missing, and its warning named none of them. | The command names each disk that it gives up, and spares those that are back. | `forced-recovery-bars-a-disk-that-answers` |
| A barred disk was admitted, and `recover` never ended. | Registration compares incarnations, and a stale catalogue lacks those of a later log. The server then had a session, and could never report. | The disk's name in its first `Synced` bars that incarnation too. | `barred-disk-returns-from-another-log` |
| Nothing said why a server with a barred disk stayed out. | Only its own log knew. | `status` and `recover` name the disk, and `recover` does not wait for that server. | `forced-recovery-bars-a-disk-that-answers`, for `status` |

Our first fix for the table ended at the successor's first entry of its own, for fear of keeping a forced election's bars. But the same bars hold as soon as one server has saved them, so the narrower rule protected nothing.
For the mounts we first thought of making a lost server owe its report again. A server that has reported never does so twice, so the log would have waited for ever.

## What held

| Attack | Result |
|---|---|
| Four forced recoveries in a row. Before each, six commands competed in pairs and were killed at random. | Every surviving chunk was read, and every retirement held. |
| Three of seven disks were full to the last byte. | All promised, and the successor took writes. |
| One disk hung during the promises. | `recover` exited 4 and said to mend or stop that server. |
| 900 orders with long names, compacted on disk and read in pages, with a table and without | The sampled orders held (`recover-pages-a-compacted-catalogue`). |
| A server that no saved map has, and a roll call in a successor | Both were mended before, and now have `recover-misses-a-server-that-no-map-has`. It was not run against the old bugs. |

## Still open

- A forced election does not bar a disk that its stale catalogue never listed. That disk returns like any latecomer: its chunks are adopted, and its catalogue is overwritten. Orders that only it knew are undone, which is limit C3 already. `barred-disk-returns-from-another-log` checks the chunk.
- A kept table's entries are passed over by number, and not compared with the catalogue's. They differ only after a false `resume` or a restore that nobody noticed, which are limits C3 and C1. This was read, and not staged.
- A reader's key can grow the catalogue without bound, by founding and forgetting groups.
- A successor's catalogue is written beside the old one, so by reading, most disks need room for it. With the reserve alone that is about 500 orders.
- Once a live log has struck off the disks that `recover --lost` named, the same command exits 2, and says that they are not lost.
- A server votes only with all its disks. So if three of five servers each lose one of two disks, there is no majority, and those disks can return only by `salvage`. 3e015efd took them back.
- No script makes `recover` wait for a server whose barred disk runs. The one known way there was the third bug.

## The earlier reproductions

Of the 25 earlier scripts that use `recover`, one needs an older release and was not run. These six no longer say `ok:`.

| Script | Now | Why |
|---|---|---|
| `adopt-strands-a-returning-pack` | The pack stays unexplained. | The design: a decision voids older marks. |
| `evict-passes-a-run-that-lost-and-gained` | The late chunk does not come back. | The same, for a seal: a sealed run never grows. |
| `recover-frees-a-read-chunk-of-a-sealed-run` | Chunks that were read are `not-found`. | It concerns doubtful runs, and was left to their review. |
| `followers-miss-chunks-restored-by-evict` | `evict` is refused. | The design: a doubtful run is not evicted. |
| `late-server-is-never-adopted-after-new-keys` | Its chunks stay `unavailable`. | The design: it gives up five servers of seven, which are lost for ever. |
| `returning-disks-marked-copies-are-withheld` | The same. | It gives up a disk on three servers of five. |

## The changed tests

The outside check's changes and the two simulator tests were read in full. Of the end-to-end tests of recovery and of revoked admins, the assertions were compared. The changed scripts were mostly only run.

| Test | Verdict |
|---|---|
| The outside check's `series` and `tiers` | They had lost two checks, which are back. No run may be doubtful, and a withheld ID of the plain load needs rival writes too. |
| `withholds-only-unseen-with-cause` | A put that began after the recovery counted as a rival. It no longer does. It also passed over withheld packs, which now need a series with several writers. Its lie for `--spoil` tries only the "unseen" half. |
| `no-doubt-with-every-disk` | Any earlier wipe excuses it, even a healed one. The judge cannot see when a disk is struck off, so this stays. |
| `recover-beside-the-log` | It is stricter: the old one let the minority found a log. |
| `a_minority_serves_a_committed_chunk_...` | It has the same assertion, and must hold for six seeds before its known issue can go. |
| `chunks_written_to_one_rack_...` | It has the same assertions under four times the rate. The count that it had missed guards the staging, and no promise. |
| `new-group-is-dealt-old-frames-after-recover` | It passed on 3e015efd too. It now also joins without `--new`, which fails there. |
| `a_last_copy_from_before_the_keys_...` | Nobody had changed it, and it failed. It now has ten servers, like its neighbour, so that a successor waits for two that nobody has named. |

Each row that the design marks for these two parts has a test on real processes. Three are tested under other names:
`recover-takes-the-operators-word` in `end_to_end/recovery.rs`, `three-bad-disks` by `recover-forgets-unlisted-servers` as far as joining goes,
and `second-recover-evicts-new-chunks` by `no_recover_frees_an_evicted_runs_name_after_new_keys`. Nobody has staged that last one with an eviction that an earlier release forgot.

## The review of the design

| Point | Answer |
|---|---|
| A folder is the wrong unit. | The catalogue lists none, and `--run-depth` says where a run begins. |
| The chain is never compacted. | Disks and `recover` compact it, and a reserve lets a full disk take orders. |
| Six servers can stick. | `recover --lost` shrinks a live log's electorate (`half-the-disks-stop-all-orders`). |
| Placements can go back. | That needed a log which heals during a partial roll call. None does, and a successor raises all generations. |
| A server has up to 16 disks. | All working ones sync an entry or a promise, and a vote needs all listed ones. |
| IDs with no slash | They share one root, whose doubt ends with every disk or by a decision. |
| The gain of a partial roll call is small. | It was dropped. |
| Nothing checks that an order is said only when firm. | The simulator has the planted flaw `OrdersNeedNoMajority`. |

## The end of the log

`interrupted-recover-forfeits-the-table` failed once in CI. Its chunk was committed 0.3 s after the voter's checkpoint, and the promise stopped the voter just before the next one.
So the table never had the chunk, and no second `recover` was needed to deny it. The script now waits for a checkpoint, since it tests what becomes of a table.
Its former staging, which is the stricter, is now `recover-ignores-the-end-of-a-voters-log`.

The gap was real. A run was denied if all its copies lay on disks that were declared lost, and all its commits followed the last checkpoint of every voter that was left.

| Option | Verdict |
|---|---|
| A voter saves its table when it stops for a promise | It misses a voter that has crashed, and the last commit, which a follower holds before it knows that it counts |
| The successor applies the whole end of the log | Unsafe: another leader may have replaced an uncommitted entry, and committed other bytes |
| The end of the log only makes its runs doubtful | Safe, but `recover` cannot name the chunks that were lost, and their IDs lose their digests |
| **A promise applies what the voter knew to be committed, and names the folders of the rest** | Chosen. The founder doubts those folders of every voter that promised, since the longest log need not be beside the furthest table |

A founder renames its old seat's file in place of removing it, so a crash before its first checkpoint leaves the old log readable. `recover-ignores-an-unsettled-commit` is the test of the uncommitted end.

A table that is damaged founds no successor. Its promise still names the folders of its whole log, and the first folders of the rows that can be read.

## A table's orders

Disaster seed 302036 of 55e08827 denied a chunk. Our first guess was limit C2, since three cut-off servers had been named as lost. That was wrong. The surviving table had the retirement of an inner run, and nothing else of the run around it.
Any order should make its root doubtful. But a successor looked only at the orders that it inherited, and it inherits none that its table has already. It now goes through the table's orders too. The test is `recover-ignores-a-tables-orders`.

## A read that the judge gave to the wrong log

Of seeds 600000 to 602999 on 4e704ac9, one failed: 602496, with two contents for one ID in one log. The operator had named three running voters as lost, so both logs took writes, which is limit C2.
After the cut healed, a new client with the old log's map read the new log's bytes from their holders. That was the right answer by then, but the judge dated the read by the client's map.
It now gives such a read to the first log that has shown a record of those bytes. That record is itself compared with every other answer, so no pair of contents is excused that was not before.

Seed 612734 of 7e4fdd75 failed in a like way. Three running voters were named as lost. Their log committed a put that was never acknowledged, and a reader in a minority later got those bytes from its holders.
That is C2 and a known issue. The judge would excuse it if it knew that the old log had the write, but it dated a put by the client's map at its end. [A later review](review-since-3e015efd.md#seed-612734-of-the-disasters) mended that.

## Seeds that end without a working cluster

None of these loses or denies a chunk. Seeds 410000 to 412999 ran on de449f91, with the four tighter rules of [the judge](last-check-since-3e015efd.md#the-judge-of-simulated-disasters), and 2,998 passed.

| Seed | Cause | What became of it |
|---|---|---|
| 300477 of 55e08827 | A forced recovery barred a disk, and waited for its server. The simulated operator never emptied that disk, as the disaster page says to | The operator now does so before the next try. `recover` says only "Waiting for server:4", and should say why |
| 412437 of de449f91 | Our first mend of that emptied the disks at once, also when a majority had made barring needless, and so wiped three new voters | Mended by the order above |
| 410926 of de449f91 | Every disk of the cluster had been wiped, and the simulated operator gives up no last disk | Open, in the simulator |
| 200061 of 55e08827 | A recovery was forced on one server of nine, which had missed a recovery. So its log had the same count as that one's. Two emptied servers had joined the other log, and the new one refuses as `foreign` | Open. It is within C3, but `recover` then says that the log has no leader, where it should ask for `--force` |
