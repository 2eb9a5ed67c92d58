# The bugs since 0.3.0, and what became of each

| | Bugs | Mended | In part | Tried | Impossible | Not reached |
|---|---|---|---|---|---|---|
| Shown on 0.3.0 | 144 | 123 | 14 | 0 | 0 | 7 |
| Known before | 86 | 16 | 26 | 3 | 9 | 32 |
| Found since | 43 | 35 | 6 | 0 | 0 | 2 |
| **All** | 273 | 174 | 46 | 3 | 9 | 41 |

- **Shown on 0.3.0:** independent tests of b3e04c9d, each with a script. The names are those scripts', and two that `=` joins are one bug. Many are now cases in `scripts/repro`.
- **Known before:** what the manual, the journal and the tests of b3e04c9d admitted. One entry can hold several bugs of a kind.
- **Found since:** independent tests of 0.3.0 and of the fixes. The fixes themselves caused the 15 that are marked ‡, of which 11 are mended, 3 in part, and one is open.

*In part* means that a case of the same bug is left, even if its script now passes. *Tried* means that an attempt did not end in a fix, and *impossible* that none can exist.
[The known issues](../../docs/reference/known-issues.md) and [the rare bugs](../bugs/rare.md) say what to do about all that is left. [Each bug's file](../bugs/README.md) has its cause and its test.

| | Bugs | Mended | In part | Tried | Impossible | Not reached |
|---|---|---|---|---|---|---|
| Recovery and the catalogue | 56 | 37 | 8 | 2 | 2 | 7 |
| Ingest at its limits | 34 | 13 | 9 | 0 | 1 | 11 |
| The receiver | 21 | 15 | 4 | 0 | 2 | 0 |
| Archives, holds and tier | 32 | 25 | 6 | 0 | 0 | 1 |
| The mount, S3 and the commands | 48 | 38 | 8 | 0 | 2 | 0 |
| Python | 35 | 31 | 1 | 1 | 0 | 2 |
| Addresses and keys | 19 | 10 | 1 | 0 | 2 | 6 |
| Status, alerts and runbooks | 11 | 2 | 1 | 0 | 0 | 8 |
| Groups and upgrades | 5 | 3 | 1 | 0 | 0 | 1 |
| Tests | 12 | 0 | 7 | 0 | 0 | 5 |

## How far "mended" was checked

A state is the word of whoever made the fix. Most fixes have a test that was seen to fail on 0.3.0, and the finder's script passed afterwards. The main exceptions:

- Many new unit tests were not run against the old code, above all those of recovery. A voter's table that cannot be read for want of memory has no test.
- `rebuilding-starves-writers` was mended in the simulator. Its script was not run again, and neither were 600 servers.
- `small-chunks-make-an-overloaded-cluster-store-no-frame` passes alone. On crowded cores it failed, which was not traced.
- The script of `recover-founds-on-a-server-of-the-old-release` was not run again. Those of four other bugs of recovery passed as adapted copies.
- Four scripts cannot pass, since a wait or a refusal is now the right answer: `callers-of-one-path-time-out-in-turn`, `retried-read-in-the-mount-gives-another-frames-pixels`, `retried-fs-put-stores-an-array-in-itself` and `late-pack-behind-a-gap-is-not-found`. Other tests took their place.
- Three bugs of Python were mended by no longer allowing the old releases of fsspec, h5py and Zarr that show them.
- Recovery met 500 new seeds of disasters, not the 10,000 that were planned. Three failed by the simulated operator's fault, and one of those stories is not mended.
- The mount was not tested without root, and the soak no longer reads series' files through it.
- The model of recovery has a new excuse, `has_looked_new`, and [limit C2](../../docs/operate/disasters.md#what-no-recovery-can-do) was widened to match it. The receiver's simulation had its new faults narrowed three times after seeds failed. The new tests of overload got lower bounds for single cases after they failed.

## What the independent tests found to hold

These ran on real processes on one machine, with checkers of their own.

- **0.3.0's core** lost no acknowledged chunk and gave no wrong bytes: about 80,000 chunks under kills, power cuts and failing disks, 1.1 million under rival writers, and 36,000 beside an operator's random work. Neither did 8,721 calls through Python, S3 and the mount under 19 faults.
- **The new recovery** ended with every acknowledged ID's last bytes in 45 random histories of three recoveries. Five more failed, and passed once their harness was mended. Replacing all five servers, and going back to 0.3.0, worked.
- **The store** kept 38,071 chunks through 98 kills under load, each restart with either release.
- **Python's** 15 ways to store a file or an array left it whole or absent at about 1,400 kills, interrupts and outages. The mount gave 2,411 right answers and no error through 10 outages.
- **`tier`** sealed none of 207 held runs through an upgrade, kills and pauses. Either of two places alone served every chunk.
- **Voters' addresses** were changed in 48 drawn ways, and each cluster was healthy within 2 s. Revocations and holds outlast an upgrade, and both releases' receivers can share a detector.

The tests of the fixes left out an old ZeroMQ, lost packets at the receiver, s3fs-fuse, buckets, full or hung disks during a recovery, and rebuilding beside heavy ingest. The fixes of what they found had no independent test in turn.

## What the fixes cost the shift

workloads/shift.toml at 800 chunks a second with `disk_gb` 3.5, by real multicast on 32 virtual cores, built with no LTO. The two commits ran in turn.
The host withheld many of the cores, most in the first runs, so this shows only that the cost of a byte has not changed by much. The highest rate that holds was not searched.

| Run | b3e04c9d: CPU s/GB; frames late; seconds withheld | 04ea48aa |
|---|---|---|
| 1 | 10.5; 33,897; 868 | 8.0; 14,869; 650 |
| 2 | 7.9; 1,349; 415 | 8.3; 0; 201 |
| 3 | 8.4; 0; 244 | 8.1; 0; 372 |

No run broke a promise.

## Recovery and the catalogue

| Bug | Of | State | Remark |
|---|---|---|---|
| `disk-that-returns-in-more-data-ends-the-doubt-unread`, `upgrade-gives-up-copies-with-older-marks`, `seal-refuses-copies-with-older-marks`, `adopt-deletes-the-last-copies-of-a-reindexed-disk`, `salvage-cannot-put-back-a-pack`, `report-puts-empty-packs-into-a-new-series`, `salvaged-large-file-becomes-its-manifest`, `put-back-by-prefix-leaves-out-parts`, `reopen-undoes-the-adopt-beside-it`, `given-up-frame-is-not-found`, `drained-half-stops-all-orders` = `drained-servers-stop-all-orders`, `upgrade-waits-for-servers-drained-long-ago`, `rotten-table-is-chosen-by-every-recover`, `recover-founds-on-a-server-of-the-old-release`, `failed-evict-makes-a-run-unreadable`, `returning-disk-makes-new-runs-doubtful`, `folder-marker-defeats-run-depth`, `retired-inner-run-keeps-its-sealed-outer-run-doubtful`, `disk-that-missed-the-upgrade-is-never-found`, `late-server-keeps-an-evicted-run` = `eviction-after-recover-leaves-unexplained-copies`, `copied-folder-grows-the-catalogue-for-ever`, `finish-waits-for-a-drained-server` | 0.3.0 | 22 mended | |
| A decision voids the marks of absent holders; a table with no marker is ignored; a filler counts towards a seal; `--lost` bars a server's unnamed disks; a decision covers a namesake, and `--run-depth` cuts an array; a kept table hides an order; followers pass over chunks that only an archive has; a server follows a log before it has saved the map | before | 8 mended | |
| `drain-releases-a-server-with-withheld-last-copies`, `eviction-deletes-late-unmarked-copies`, `failed-founding-shuts-existing-groups`, `late-pack-behind-a-gap-is-not-found` ‡, `recover-lost-resumes-a-restored-log`, `recover-waits-for-ever-beside-a-rebuilt-index`, `salvage-misses-what-a-short-journal-lacks` | since | 7 mended | |
| `retry-of-a-readable-chunk-is-told-sealed` | 0.3.0 | in part | `locate` still gives an evicted chunk's generation |
| `new-run-turns-doubtful-during-recover` | 0.3.0 | in part | Not if a holder of its uncommitted first chunk restarts in mid-report |
| `many-runs-close-the-cluster-after-recover` | 0.3.0 | in part | The limit only rose, from 131,072 runs to 2,097,152 |
| A chunk that returns after a decision is denied | before | in part | Disks that were barred stay so |
| All holders went back to old disks before a `recover` | before | in part | Only a gap among packs casts doubt |
| `recover` waits beside two logs without saying why | before | in part | Its words changed, but have no test, and the seeds were not run again |
| The log counts lost copies, and a holder vouches by a duplicate | before | in part | Only the first, for up to 131,072 pages |
| `failed-disk-serves-a-retired-run` | since | in part | Not after a restart in a minority, or for a disk that is put back |
| A wholly lost run looks new | before | tried | A list of runs cut that from 1,170 to 74 in 20,000 histories of [the model](../decisions/a-list-of-runs.md), and was not built |
| A voter is resumed from a snapshot of its memory | before | tried | Before 0.3.0 |
| Most voters' disks are put back as whole images | before | impossible | |
| An operator's false word to `recover` or `resume` | before | impossible | |
| Restored former voters open a second log | before | not reached | Waiting for `resume` would stop every cluster that is moved |
| An earlier release's seal or eviction has no counts | before | not reached | |
| Voters that were founded from differing files | before | not reached | |
| Too few voters are left to elect a leader | before | not reached | A safe wait, left on purpose |
| `follow --count` and an outer run's eviction stick after `recover` | before | not reached | |
| Writes wait after a power cut until all are back | before | not reached | A safe wait, left on purpose |
| `hung-disk-takes-its-servers-vote-on-orders` | since | not reached | |

## Ingest at its limits

| Bug | Of | State | Remark |
|---|---|---|---|
| `scrub-misses-rot-on-ext4-with-journalled-data`, `restart-fails-a-sound-disk` = `restart-at-a-journal-files-end-fails-the-disk`, `server-aborts-at-its-thread-limit`, `stalled-log-hangs-the-mount-and-elections`, `rebuilding-starves-writers`, `small-chunks-make-an-overloaded-cluster-store-no-frame`, `overload-with-a-short-timeout-stores-next-to-nothing`, `one-reordering-writer-throttles-the-others`, `readers-get-nothing-from-busy-hard-disks`, `sound-hard-disk-is-failed-as-hung`, `holds-go-round-the-rate-bound`, `moved-copy-is-logged-as-unreadable` | 0.3.0 | 12 mended | |
| A late reply sheds a read | before | 1 mended | |
| `control-packets-exceed-the-mtu` | 0.3.0 | in part | A certificate of over 1,173 bytes still needs fragments |
| `chown-makes-a-restart-pass-for-a-power-cut` | 0.3.0 | in part | Only from the machine's first boot with this release on |
| `full-btrfs-hard-disk-is-failed` | 0.3.0 | in part | Only for new files |
| Ports, a lock and descriptors are kept | before | in part | Only the kernel can free the ports of a killed server |
| Writes wait 4 to 24 s, for five causes | before | in part | Only chunks of 160 kB behind large ones |
| One slow server delays writes | before | in part | Crawling holders, and a writer's patience with all. Not lossy or choked leaders, or hard disks |
| Handshakes, heartbeats and requests go round the rate bound | before | in part | TCP's acknowledgements still do |
| Trials of multicast, and switches that throttle it | before | in part | Only the trials |
| Busy flash passes for a hard disk | before | in part | Flash that is slow for 2 s still does |
| An acknowledgement names a replaced holder | before | impossible | |
| Small chunks on hard disks stop writes for 15 s | before | not reached | |
| Something else fills the voters' disks | before | not reached | |
| A minority refuses a committed chunk that was never acknowledged | before | not reached | |
| The worst cases of congestion | before | not reached | |
| Hundreds of writers overload the log | before | not reached | |
| Paused clocks and stalling machines pass for queues | before | not reached | |
| An upgrade makes frames late on starved hosts | before | not reached | |
| Shares beside greedy writers, and what chains send | before | not reached | |
| A doubt of deafness outranks racks | before | not reached | |
| Stalls with no cause found | before | not reached | |
| `no-majority` and `busy` are confused | before | not reached | A safe refusal, left on purpose |

## The receiver

| Bug | Of | State | Remark |
|---|---|---|---|
| `stop-gives-half-the-images-to-its-witness`, `receiver-hangs-up-while-jumbo-frames-are-dropped`, `receiver-hangs-up-after-its-machine-was-paused`, `shared-receivers-ping-resets-a-sender-that-closed`, `stalled-receiver-is-dropped-by-an-older-zeromq`, `whole-series-stay-incomplete-after-an-outage`, `restart-beside-a-hung-spool-leaves-no-receiver`, `next-run-never-sends-what-waits-for-a-quota`, `next-receiver-never-sends-the-spool-of-one-that-was-ending`, `detector-that-lost-power-in-mid-image-is-noticed-late` | 0.3.0 | 10 mended | |
| `another-detectors-spool-ends-a-receiver-in-mid-series` ‡, `another-runs-quota-keeps-a-receiver-from-ending` ‡, `broken-connection-makes-a-peer-leave-in-mid-series` ‡, `receiver-exits-4-for-a-spool-that-is-empty` ‡, `stopped-receiver-makes-its-peer-leave-in-mid-series` ‡ | since | 5 mended | |
| `two-detectors-share-a-series` | 0.3.0 | in part | Two with one private address need `--detector` |
| `lingering-connection-joins-two-series` | 0.3.0 | in part | Not with ZeroMQ 4.2 or earlier while large packets are dropped |
| A sender closes while its receiver is behind | before | in part | Not beyond 32 MiB, or in a fault of the network |
| A receiver with `--series` reads on, or never ends | before | in part | It still reads on for up to 240 s |
| A killed receiver loses its last 100 ms | before | impossible | |
| A Stream V1 detector counts from 1 again unseen | before | impossible | |

## Archives, holds and tier

| Bug | Of | State | Remark |
|---|---|---|---|
| `tier-seals-a-series-under-series-put`, `mend-drops-a-run-retired-meanwhile`, `move-leaves-a-retired-runs-archive-behind`, `tier-evicts-to-a-place-that-its-rule-does-not-name`, `retire-says-that-it-deletes-no-chunk`, `limited-key-holds-every-beamlines-runs`, `refused-puts-stop-tier-for-ever`, `follower-of-a-damaged-archive-never-ends`, `tier-seals-a-live-run-by-a-wrong-clock` = `tier-seals-a-growing-run-by-the-leaders-clock`, `tier-seals-a-waiting-run-when-room-returns`, `restart-forgets-the-hold-of-a-paused-client`, `second-place-cannot-take-over`, `tier-forgets-a-place-that-failed`, `second-place-is-never-mended`, `damaged-file-takes-an-intact-one-with-it`, `unpack-stops-at-a-damaged-index-page`, `archive-cannot-mend-an-unreadable-file`, `evict-takes-a-btrfs-root-for-another-disk`, `move-marks-a-folder-beneath-a-mount-that-has-gone` | 0.3.0 | 19 mended | |
| Two names of one bucket pass for two places; readers do not turn to a second place; `status` forgets a damaged archive | before | 3 mended | |
| `inner-mount-that-drops-disarms-the-guard`, `scrubber-archives-a-live-held-run` ‡, `tier-gives-a-new-run-to-a-later-rule` | since | 3 mended | |
| A minority cannot read evicted runs or some frames | before | in part | Only evicted runs, and only with a voter |
| `tier` waits after a voter fails | before | in part | With a client of 0.3.0 it still can |
| `tier` seals a run in use | before | in part | Not for an S3 client that pauses between objects |
| `mend-writes-beneath-a-second-places-mount` ‡ | since | in part | Another folder beneath that mount is not guarded |
| `restarted-tier-never-seals-at-a-new-place` ‡ | since | in part | Not if it never lives for a tenth of `archive_after_s`, or 10 minutes |
| `tier-started-on-a-full-cluster-frees-nothing` ‡ | since | in part | A run that always fails still holds up its own rule |
| An archive or store goes beneath a mount that has never served | before | not reached | Asking for the mount point would refuse nearly every first `archive` |

## The mount, S3 and the commands

| Bug | Of | State | Remark |
|---|---|---|---|
| `s3-failed-completion-over-1-gib-passes-for-stored`, `s3-listing-passes-over-a-run-as-it-is-retired`, `mirror-by-suffix-deletes-a-retired-runs-files`, `filtered-mirror-deletes-a-retired-series`, `file-of-a-retired-runs-name-empties-its-mirror`, `s3-acknowledges-metadata-that-it-drops`, `mount-outage-turns-a-masters-frames-to-zeros` = `master-in-the-mount-reads-zeros-in-an-outage`, `put-of-a-pipe-stores-a-folder-named-dash`, `mount-lists-files-that-do-not-exist`, `large-listing-takes-away-the-working-folder` = `mount-drops-a-jobs-working-folder`, `series-with-a-late-type-field-has-no-file`, `mount-folders-never-look-changed`, `other-users-can-read-a-master-in-tmp`, `s3-removed-key-works-while-the-file-is-edited`, `s3-keeps-metadata-that-nobody-signed`, `series-get-holds-thousands-of-frames-after-dark-ones`, `callers-of-one-path-time-out-in-turn`, `mount-keeps-a-killed-reader-waiting`, `long-finished-series-never-opens`, `absent-archive-shuts-the-live-runs`, `series-metadata-grows-the-mount-without-bound`, `parallel-readers-fetch-each-frame-35-times`, `read-ahead-times-out-readers-on-a-slow-link`, `readers-of-a-missing-frame-wait-in-turn`, `series-file-cannot-be-mapped` = `mount-refuses-shared-maps-of-series`, `cp-skips-a-running-series`, `s3-form-dies-after-15-minutes`, `s3-drops-keys-from-a-pipe-after-a-second`, `follow-waits-for-ever-on-an-impossible-prefix` | 0.3.0 | 29 mended | |
| Strangers take every turn for S3 forms | before | 1 mended | |
| `get-r-stops-at-a-name-that-the-disk-refuses`, `killed-put-shows-a-zarr-array-with-zeros`, `ls-missing-finds-gaps-in-a-whole-run` ‡, `put-stores-a-remote-file-up-to-its-bad-sector`, `retried-read-in-the-mount-gives-another-frames-pixels`, `s3-ignores-a-condition-on-the-start-of-an-upload`, `second-restart-of-the-mount-gives-zarr-zeros`, `stop-gives-zeros-to-a-master-with-a-user-block` | since | 8 mended | |
| `mount-restart-gives-zarr-fill-values` = `stopped-mount-gives-an-open-zarr-array-zeros` | 0.3.0 | in part | Not for Zarr 2, or in the milliseconds of a start without root |
| `s3-mount-binds-the-first-5-gib-of-a-larger-file` | 0.3.0 | in part | Not at another `max_dirty_data`, or after an `fsync`. No sign of those was found |
| `mount-serves-no-folder-without-a-majority` = `mount-serves-nothing-in-a-minority` | 0.3.0 | in part | A running series' `RUN.h5` still waits |
| `doubtful-run-is-shut-in-the-mount` | 0.3.0 | in part | A running series' `RUN.h5` still waits |
| Growth and unexplained errors in the soak | before | in part | The mount's are explained. The servers' space still grows |
| The same bytes mend no rotten pack or lost manifest, and what fits no disk is retried | before | in part | Only new uploads, and frames that first came in order |
| Five small untrue reports | before | in part | Only a repeated `recover --lost`, where it barred disks |
| `one-scan-hides-anothers-gap-from-ls-missing` | since | in part | Not if one scan fills the other's gap exactly |
| rclone's `--delete-before` deletes a retired run's mirror | before | impossible | |
| `put` stores the file of a paused, unseen writer | before | impossible | |

## Python

| Bug | Of | State | Remark |
|---|---|---|---|
| `cancelled-async-upload-stores-wrong-bytes`, `zarr-keeps-old-pixels-under-a-bracketed-name`, `later-staging-changes-a-stored-array`, `exit-stack-stores-half-a-file`, `put-in-a-handler-deletes-its-source`, `reconfigured-text-file-loses-its-end`, `array-of-a-failed-transaction-reads-zeros`, `blockcache-gives-zeros-after-a-pause` = `block-cache-gives-zeros-after-an-outage`, `blockcache-gives-a-master-zeros` = `block-cache-gives-a-master-as-zeros`, `to-zarr-through-blockcache-leaves-zeros`, `master-opened-for-update-reads-zeros`, `transaction-that-has-read-an-array-stores-a-mixture`, `async-follower-of-newest-misses-chunks`, `older-fsspec-cache-serves-a-file-that-was-refused`, `open-master-gives-zeros-at-the-descriptor-limit`, `export-to-a-full-disk-crashes-with-older-h5py`, `async-client-hangs-after-fork`, `async-close-drops-puts-that-were-made`, `staging-never-ends-on-a-slow-link`, `rsync-copies-nothing-with-the-newest-fsspec`, `open-array-fails-with-the-oldest-zarr` | 0.3.0 | 21 mended | |
| A gap fails an open array of a run | before | 1 mended | |
| `decompressing-cache-serves-half-a-file`, `failed-block-stores-half-a-zip-archive`, `failed-copy-in-a-transaction-stores-half-an-array` ‡, `fs-put-stores-an-array-without-an-unreadable-folder`, `retried-fs-put-stores-an-array-in-itself`, `retried-upload-of-an-open-file-stores-its-tail`, `second-await-of-a-failed-put-succeeds` ‡, `staging-waits-out-its-timeouts-in-turn` ‡, `upload-of-the-object-that-wrote-it-stores-nothing` | since | 9 mended | |
| `open-master-reads-a-namesake-of-a-sibling-folder` | 0.3.0 | in part | Not between two stagings of 0.3.0 |
| fsspec stores a file after a caught error, or a late task's | before | tried | Before 0.3.0, by patches that caused about 35 bugs |
| A killed process drops its unacknowledged frames | before | not reached | A spool would be a new feature |
| A plain write races with a staging | before | not reached | |

## Addresses and keys

| Bug | Of | State | Remark |
|---|---|---|---|
| `revoke-sends-the-new-secret-to-a-revoked-server`, `recovery-with-the-old-release-undoes-revocations`, `status-names-another-beamlines-archive`, `moved-voters-are-never-answered` = `voters-with-new-listen-never-meet`, `servers-never-find-a-moved-majority` = `running-nodes-never-find-moved-voters` = `moved-voters-fence-the-servers-that-stayed`, `slow-name-server-outlasts-every-timeout` = `dead-name-server-outlasts-every-timeout`, `one-dead-servers-name-shuts-out-every-client` = `one-unknown-host-name-stops-every-program`, `servers-that-boot-before-the-name-server-stay-down` = `receiver-stays-down-after-a-name-servers-outage` | 0.3.0 | 8 mended | |
| A new server is listed before it has the revocations; the status page names hosts and keys | before | 2 mended | |
| One key evicts all routes through NAT | before | in part | A token still proves any alias, and a chain passes a batch on unchecked |
| A minority serves a retired chunk | before | impossible | |
| A revoked key works at a node that is cut off | before | impossible | |
| What a stolen server's key can do | before | not reached | |
| A reader's key grows the catalogue | before | not reached | |
| A clone repeats nonces | before | not reached | |
| Datagrams are taken again after a restart | before | not reached | |
| A full server forgets a revocation | before | not reached | It did not reproduce on disks that filled later. One that is full from the first start is left |
| A failed revocation shuts out writers | before | not reached | A safe refusal, left on purpose |

## Status, alerts and runbooks

| Bug | Of | State | Remark |
|---|---|---|---|
| `healthy-beside-two-hung-disks`, `scrub-calls-a-dead-disk-verified` | 0.3.0 | 2 mended | |
| `unreadable-chunks-count-as-fully-copied` | 0.3.0 | in part | `status` says that it does not know, but the metric is 0 and nothing pages |
| `dead-servers-alert-resolves-at-the-fence` | 0.3.0 | not reached | |
| `dead-voter-disk-raises-no-alert` | 0.3.0 | not reached | |
| `status-hides-a-servers-only-dead-disk` | 0.3.0 | not reached | |
| `dead-server-hides-network-faults` | 0.3.0 | not reached | |
| `fenced-server-gets-sound-ones-blamed` | 0.3.0 | not reached | |
| `drained-server-is-said-not-to-answer` | 0.3.0 | not reached | |
| `doctor-passes-a-closed-voters-port` | 0.3.0 | not reached | |
| `top` gives false alarms and misses some faults | before | not reached | |

## Groups and upgrades

| Bug | Of | State | Remark |
|---|---|---|---|
| `old-client-cannot-archive-after-a-drain` ‡ | since | not reached | |
| `upgrade-finish-exits-0-in-the-old-version`, `waiting-order-expels-live-workers`, `workers-second-flush-hides-that-its-frames-are-dealt-again` | since | 3 mended | |
| `going-back-after-a-failed-finish-stops-the-log` | since | in part | Not if most servers go in the moment after its check |

## Tests

| Bug | Of | State | Remark |
|---|---|---|---|
| The slow tests are not all green | before | in part | `archive-soak` and `fullness` passed, in one and two runs |
| Failing seeds are not pinned | before | in part | Three are pinned, and three disasters now pass |
| Tests pass only by their seed | before | in part | The product was mended for one, and one now bounds the mean of six seeds |
| Tests have fewer seeds | before | in part | The store's 24 are back. The sweeps of routing were not run |
| Assertions are weaker | before | in part | Followers are no longer spared, and one wait is 30 s again |
| Tests were removed | before | in part | Those of returning chunks demand them again |
| Limits were written down in place of fixes | before | in part | Three of them are mended, and three in part |
| CI never had ten green runs in a row | before | not reached | |
| Tests have easier conditions | before | not reached | |
| Judges are looser | before | not reached | |
| Judges have standing excuses | before | not reached | |
| Many tests are not in CI | before | not reached | |

## Not counted above

- Of ten cases in Python that had no script, eight are mended. A cache's `exists` is still False for a denied or retired file, and one test is reported to fail on Python 3.14.
- Five older scripts of recovery still do not pass. Two show [barred disks](../bugs/recovery/bug-barred-disks-never-return.md), one shows a filler in a pack's name, and two fail in their set-up.
- Whoever mended overload found two more bugs, which are open: [a crowd of readers](../bugs/transport/bug-crowd-of-lone-readers.md), and [a first batch that waits 10 s](../bugs/transport/bug-flush-beside-slow-links.md#a-like-case). [A flush beside slow links](../bugs/transport/bug-flush-beside-slow-links.md) was not reached.
- Nobody went through the 26 faults that a newcomer found in the manual, or the 17 promises that 0.3.0 had weakened. Some went with the bugs above.
