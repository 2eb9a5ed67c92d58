# The slow jobs of `scripts/test --all`, at c3218d3d

These jobs had never been run together. Somebody who wrote none of the product ran them on a release build of c3218d3d, with a release wheel, and with 3e015efd as the earlier release.
Each ran in the suite's sandbox, on seed 1. There were four cores, where a scenario is made for eight.

**No rule of safety was broken in any record.** No acknowledged chunk was lost, changed or denied.

To reach them all, two to five jobs shared the four cores, which were then idle for under 2% of the time. A job that broke a rule on time there was run once more, alone and unchanged, to tell the machine from the product. The table has both results.

## What fails on quiet cores

| Job | What it showed | Cause |
|---|---|---|
| `slow/archive-soak` | 306 of 16,800 frames waited over 2 s, the longest 3.6 s. None was wrong. [An earlier run](release-checks.md) had none late. | `tier` archived nothing for 4 to 8 s, 28 times in 52 faults, and this cluster fills in about 6 s. By reading, it waits to know of all holds: every voter must have listened for 3 s, or most for 30 s (`client/src/holds.rs`). With `--disk-gb 0.3 --times 1.5`, none of 6,300 frames was late in 19 faults, and the longest wait was 0.18 s. |
| `outside/fullness` | Writes got `busy` for want of space from 20 s to 48 s. | `tier` archived nothing in the first 48 s, for most of which a voter was away. That is probably the same wait. Failed puts also hold their runs for 30 s, and we did not tell the two apart. |
| `outside/mixed-versions` | D130: a writer along chains sent 1.14 bytes a byte for 6 s, where 1.1 is promised. Five other such spans had 1.01 to 1.09. | One write of 26, of 1.9 MB, took 87 ms, and the excess is its size. So it was probably sent to a further server. That was soon after a rolling restart, and is not traced. |
| `outside/shares` | D41: the modest beamline's p99 rose from 69 to 148 ms, where twice is allowed. It lost no frame. | It is among [the known issues](../../docs/reference/known-issues.md#slow-writes). |
| `outside/upgrade`, `outside/new-keys` | B10: three reads in a minority did not get a committed chunk whose put had not been acknowledged. | [The open bug](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md), which the suite excuses. |

No limit, load or seed of these jobs was changed, so the first two fail until `tier` waits less, or until somebody shows that they are wrong.

## What failed only on crowded cores

- `power-cuts`, `archives` and `multicast` broke B8 or D7 after a power cut. Starting the servers one by one took 7 to 16 s, and [writes wait for all of them](../../docs/operate/availability.md). The judge holds B8 at full strength, so it passes only where the starts are quick.
- `rolling-restart`, `retries`, `rights` and `restored-voters-without-a-rack` had writes that took 2 to 6 s, or reads that ended as `busy`.
- `top-names-what-is-slow` named two servers in place of a port, and in `replay-collapses` half of the retries ran out of time.
- An early run of `mixed-versions` had 31 of 168 writes take 2 to 4 s during the upgrade.

## The mixed scenarios

`mixed` upgrades a cluster of 3e015efd with three disks a server. Writers then use multicast and chains, and readers use the package and two mounts. Meanwhile forwarders fail, runs are evicted, the power fails,
disks are replaced, and the leader's key is revoked. Then `recover` runs without three servers that share chunks, and they return. `mixed-versions` has a rolling upgrade to the next version instead of the full stop.

All 111 rules held in the last record of `mixed`, and `--spoil` caught all 60 lies about it. Five first failures were the check's own:

- The mounts were not at their hosts' ports, so a cut missed them.
- A server that is started with its revoked key, after it ran with a new one, has the renewed secret on its disk. It still vouches for its old copies, and takes no new one. The record had called it stopped.
- `upgrade finish` exits 0 while no server has the next version, since there is nothing to finish.
- HDF5 gives no error number for a failed `fstat`, which the rule on shapes took for a short shape. The last record of `mixed` was judged again for that.
- The lie for D135's `is-answered` chose a frame that the rule excused. Such frames no longer count as cases.

D131 is tried with dead, frozen and cut-off forwarders, and not with slow or lossy ones.

## The customer's scripts

Of the customer's 198 scripts, 147 have no case of the same name in scripts/repro. Most of those have a test in Rust, Python or C, by their files in the journal. We ran 145, and 136 said `ok:`. One of those, `expired-key-is-told-no-majority`, had first found its crowded cluster `degraded`.

- Five expect what [recovery by election](breaking-the-election.md) gave up on purpose: `adopt-strands-a-returning-pack`, `evict-passes-a-run-that-lost-and-gained`, `followers-miss-chunks-restored-by-evict`, `late-server-is-never-adopted-after-new-keys` and `returning-disks-marked-copies-are-withheld`.
- Four lacked libfaketime, `mkfs.xfs` or `mksquashfs`: `clock-step-keeps-a-receiver-from-its-detector`, `scrub-verifies-the-page-cache`, `unpack-leaves-empty-files-after-a-power-cut` and `verify-fails-on-a-read-only-image`.
- We left out `listed-read-hangs-beside-a-read-ahead`, which builds a program, and `tier-evicts-fresh-runs-after-an-upgrade`, which needs fcad07b.

We found no test in CI for `archive-needs-hard-links`, and nothing that names `new-rclone-deletes-a-retired-runs-mirror`, `put-refused-by-a-rising-quota-is-stored` or `recover-inherits-a-revoked-admins-retirement`. All four passed.

## Rust tests

| Test | Result |
|---|---|
| 53 fuzz targets | passed in 134 s, but in the debug build, and with a tenth of the million inputs |
| `a_vote_for_an_earlier_boots_log_must_not_count` | passed, 128 s |
| `two_old_disks_are_safe_across_a_removal` | passed, 250 s |
| `it_has_in_many_more_seeds_where_an_incomplete_one_has_not` | passed, 260 s |
| `no_write_starves_behind_tiny_buffers_on_many_seeds` | passed, 285 s |
| `no_writer_starves_behind_full_uplinks_on_many_seeds` | was stopped after 420 s, with no result |

## Not reached

- `outside/frames` needs more than the 12 GB of memory that there was.
- `outside/spoil` ran only on the mixed records. `crashes` and `one-old-voter` are in the quick suite.
- `a_larger_model`, `cancelled-follower-of-new-chunks-misses-some` and `slow/s3-tests` were not run.
- `old-retirement-takes-a-later-evicted-run` needs a bug of 4a446ef2, so 3e015efd cannot stage it. `mixed` has not run on 4a446ef2 either, which the suite gives it.
- `slow/soak`, `slow/installs` and the two `slow/upgrade` jobs were left to other runs.

## Every job

| Job | On crowded cores | Alone on four cores |
|---|---|---|
| `outside/archives` | **failed**, 191 s | passed, 95 s |
| `outside/buckets` | passed, 198 s |  |
| `outside/chaos` | passed, 69 s |  |
| `outside/costs` |  | passed, 38 s |
| `outside/detector` | passed, 30 s |  |
| `outside/disks-put-back` | passed, 74 s |  |
| `outside/doomed-holders` | passed, 35 s |  |
| `outside/exports` | passed, 33 s |  |
| `outside/fenced-and-drained` | passed, 73 s |  |
| `outside/five-servers` | passed, 25 s |  |
| `outside/forgotten-voters` | passed, 51 s |  |
| `outside/former-voters` | passed, 46 s |  |
| `outside/full-disks` | passed, 115 s |  |
| `outside/fullness` | **failed**, 178 s | **failed**, 110 s |
| `outside/groups` | passed, 271 s |  |
| `outside/growth-when-full` | passed, 128 s |  |
| `outside/hasty-wipes` | passed, 49 s |  |
| `outside/keys` | passed, 17 s |  |
| `outside/logs-put-back` | passed, 52 s |  |
| `outside/logs-put-back-beside-the-stale` | passed, 57 s |  |
| `outside/lost-claims` | passed, 36 s |  |
| `outside/mixed` |  | passed when judged again, 151 s |
| `outside/mixed-versions` |  | **failed**, 87 s |
| `outside/multicast` | **failed**, 78 s | passed, 59 s |
| `outside/multicast-minority` | passed, 71 s |  |
| `outside/new-keys` | known issue, 89 s |  |
| `outside/new-runs-during-recover` | passed, 65 s |  |
| `outside/old-disks` | passed, 76 s |  |
| `outside/old-voters-after-a-power-cut` | passed, 56 s |  |
| `outside/one-rack` | passed, 54 s |  |
| `outside/one-way-cuts` | passed, 52 s |  |
| `outside/overheard` | passed, 30 s |  |
| `outside/overload` |  | passed, 63 s |
| `outside/overloaded-readers` | passed, 68 s |  |
| `outside/partitions` | passed, 84 s |  |
| `outside/power-cuts` | **failed**, 87 s | passed, 45 s |
| `outside/proposals` | passed, 73 s |  |
| `outside/rack-stays-off` | passed, 62 s |  |
| `outside/recover` | passed, 32 s |  |
| `outside/recover-after-a-registration` | passed, 76 s |  |
| `outside/recover-beside-the-log` | passed, 38 s |  |
| `outside/recover-interrupted` | passed, 102 s |  |
| `outside/recover-lost` | passed, 86 s |  |
| `outside/recover-on-both-sides` | passed, 53 s |  |
| `outside/recover-with-full-disks` | passed, 86 s |  |
| `outside/recover-without-a-server` | passed, 38 s |  |
| `outside/restored-voters` | passed, 41 s |  |
| `outside/restored-voters-and-an-emptied-holder` | passed, 95 s |  |
| `outside/restored-voters-without-a-rack` | **failed**, 101 s | passed, 60 s |
| `outside/retire-in-a-full-cluster` | passed, 63 s |  |
| `outside/retire-in-a-restored-log` | passed, 108 s |  |
| `outside/retired-parts` | passed, 259 s |  |
| `outside/retries` | **failed**, 72 s | passed, 51 s |
| `outside/rights` | **failed**, 243 s | passed, 98 s |
| `outside/rolling-restart` | **failed**, 86 s | passed, 29 s |
| `outside/rot-and-drain` | passed, 40 s |  |
| `outside/second-init` | passed, 103 s |  |
| `outside/series` | passed, 222 s |  |
| `outside/seven-voters` | passed, 82 s |  |
| `outside/several-disks` | passed, 52 s |  |
| `outside/shares` |  | **failed**, 59 s |
| `outside/slow` |  | passed, 60 s |
| `outside/slow-fsyncs` | passed, 58 s |  |
| `outside/slow-voters` | passed, 54 s |  |
| `outside/stalling-leader` | passed, 31 s |  |
| `outside/stalling-voters` | passed, 50 s |  |
| `outside/starved` |  | passed, 31 s |
| `outside/strangers` | passed, 46 s |  |
| `outside/third-voter-restarts` | passed, 66 s |  |
| `outside/three-servers` | passed, 20 s |  |
| `outside/tiers` | passed, 98 s |  |
| `outside/trust-disk` | passed, 63 s |  |
| `outside/two-old-voters` | passed, 37 s |  |
| `outside/upgrade` | known issue, 109 s |  |
| `outside/upgrade-with-stale-voters` | passed, 92 s |  |
| `outside/wrongly-trusted-disks` | passed, 49 s |  |
| `repro/archive/tier-never-frees-a-full-quota` | passed, 8 s |  |
| `repro/archive/unpack-stops-at-an-unreadable-file` | passed, 4 s |  |
| `repro/consensus/hung-voter-keeps-its-readers` | passed, 58 s |  |
| `repro/consensus/lossy-leader-keeps-the-lead` | passed, 15 s |  |
| `repro/consensus/second-choked-leader-stalls-ten-seconds` | passed, 14 s |  |
| `repro/interfaces/early-power-cut-loses-the-servers-files` | passed, 2 s |  |
| `repro/interfaces/late-frame-must-read-its-whole-block` | passed, 15 s |  |
| `repro/interfaces/live-follower-never-rereads-a-failed-block` | passed, 51 s |  |
| `repro/interfaces/nothing-pages-while-the-log-refuses-writes` | passed, 47 s |  |
| `repro/interfaces/older-zeromq-keeps-a-receiver-reading` | passed, 7 s |  |
| `repro/interfaces/overloaded-series-writer-collapses` | passed, 49 s |  |
| `repro/interfaces/put-cannot-mend-a-lost-manifest` | passed, 20 s |  |
| `repro/interfaces/put-cannot-mend-uneven-parts` | passed, 20 s |  |
| `repro/interfaces/retired-first-run-stops-an-s3-mount` | passed, 6 s |  |
| `repro/interfaces/rival-put-outlasts-its-timeout` | passed, 5 s |  |
| `repro/interfaces/s3-as-a-cut-begins` | passed, 12 s |  |
| `repro/interfaces/series-put-of-a-large-file-says-busy` | passed, 22 s |  |
| `repro/interfaces/stop-between-series-drops-the-next` | passed, 39 s |  |
| `repro/interfaces/top-names-what-is-slow` | **failed**, 31 s | passed, 57 s |
| `repro/network/older-release-is-blamed-on-the-network` | passed, 26 s |  |
| `repro/placement/drain-beside-a-dead-server-stops-writes` | passed, 4 s |  |
| `repro/placement/late-undo-revives-a-drained-server` | passed, 11 s |  |
| `repro/python/export-fails-on-a-mount-without-links` | passed, 3 s |  |
| `repro/recovery/founders-full-voter-disk-fails-recover` | passed, 65 s |  |
| `repro/recovery/old-retirement-takes-a-later-evicted-run` | not staged, 10 s |  |
| `repro/recovery/recover-pages-a-compacted-catalogue` | passed, 42 s |  |
| `repro/recovery/upgraded-rivals-change-an-id-at-the-next-recover` | passed, 28 s |  |
| `repro/security/s3-revoked-key-shuts-out-other-beamlines` | passed, 10 s |  |
| `repro/storage/full-disk-cannot-rebuild-its-index` | passed, 5 s |  |
| `repro/storage/hung-disk-holds-up-writes` | passed, 18 s |  |
| `repro/storage/rebuilt-index-reports-punched-copies` | passed, 19 s |  |
| `repro/storage/retry-beside-a-hung-disk-stops-all-writes` | passed, 9 s |  |
| `repro/transport/large-read-sheds-small-ones` | passed, 22 s |  |
| `repro/transport/listing-never-ends-on-a-slow-link` | passed, 16 s |  |
| `repro/transport/listing-stays-with-the-second-slow-voter` | passed, 37 s |  |
| `repro/transport/many-clients-are-told-no-majority` | passed, 14 s |  |
| `repro/transport/overloaded-reader-gets-nothing` | passed, 50 s |  |
| `repro/transport/read-stays-with-a-crawling-holder` | passed, 8 s |  |
| `repro/transport/readers-cut-each-other-off` | passed, 8 s |  |
| `repro/transport/replay-collapses` | **failed**, 21 s | passed, 9 s |
| `repro/transport/second-chances-spoil-a-slow-read` | passed, 24 s |  |
| `repro/transport/short-pause-sheds-reads` | passed, 15 s |  |
| `repro/transport/slow-readers-shut-out-a-fast-one` | passed, 10 s |  |
| `repro/transport/small-chunks-exceed-the-rate-bound` | passed, 29 s |  |
| `slow/archive-soak` |  | **failed**, 429 s |
| `slow/rolling-restart` |  | passed, 18 s |
