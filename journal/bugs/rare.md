# Open bugs that few users can meet

None of these loses data or gives wrong bytes. [The known issues](../../docs/reference/known-issues.md) have the others. A row marked † has no test that is expected to fail.

## Stops, hangs and crashes

| What happens | What to do |
|---|---|
| Two voters lose their folders while [only four vote](consensus/bug-reseating-leaves-two-a-majority.md), or one of three does while the fourth is given a new seat. No majority is left. Nothing was built against it: two voters that change the seats alone would commit on two disks, which is what `recover` does with every server's word. | Run `recover`. Keep two servers more than voters. |
| With `copysets` on, a rack is off, no copyset is left, three voters run, and [one has no working store](consensus/bug-copysets-need-every-voters-store.md). Writes and healing wait. Letting any three servers vouch was built for the default, but would void what this setting promises. | Start the rack, or mend that disk. |
| Something else has filled a disk, and a retired run [shares its segments with chunks that stay](storage/bug-full-disk-keeps-shared-segments.md). That disk frees nothing if the run's chunks are under 8 kB, or its file system punches no holes. Holes are the only remedy that was built, since moving the other chunks takes room. | Free a few megabytes on it. |
| After `recover`, `follow --count N --cursor LAST` [never gets past](archive/bug-batches-never-pass-an-evicted-run.md) more than N chunks that a later eviction brings back, or that a kept table lacks. It warns of repeats. Cursors that hash the IDs mended the other evicted runs, but have no room for a commit's number too. | Leave out `--count` until the follower has passed them. |
| A run is evicted to its own archive, and that is lost. After a `recover`, [the run around it cannot be evicted](archive/bug-dead-inner-archive-wedges-its-outer-run.md) to an archive that has its chunks. That was mended only for a log that was never recovered. † | Read it with `archived get`. Restore the lost archive from a backup. |
| The cluster is full, and one run [always fails to be archived](archive/bug-tier-started-on-a-full-cluster-frees-nothing.md). `tier` seals no open run of that rule. † | Mend that failure, or seal runs by hand. |
| `tier` [never runs for a tenth of `archive_after_s`](archive/bug-restarted-tier-never-seals-at-a-new-place.md), or 10 minutes, and its rule's folder has no archive yet. It seals nothing. † | Let it run, or archive one run there by hand. |
| While a client of 0.3.0 holds runs and voters are away, `tier` [can still wait over 30 s](archive/bug-tier-waits-for-voters-that-are-away.md). † | Upgrade the client. |
| Most servers go [in the moment after `upgrade finish` has asked them](consensus/bug-going-back-after-a-failed-finish.md), and it fails. The earlier release then takes no write. † | Do not go back. Repeat `finish`. |
| After a `recover` with a disk missing, [over 2,097,152 runs are doubtful](recovery/bug-many-runs-close-the-cluster.md), and new runs wait with them. One new run does so if [a holder of its uncommitted first chunk restarts in mid-report](recovery/bug-new-run-turns-doubtful.md). † | Bring the disk back, or decide with `recover`. |
| A forced `recover` on a stale server leaves [two logs with one count](recovery/bug-recover-waits-without-saying-why.md), and neither works. † | Do as `recover` says. |
| In a minority, or in a doubtful run, the mount's `RUN.h5` of a running or a detector's series [waits](../decisions/mount-names-and-waits.md#costs). † | Read its frames with `series get`. |
| A btrfs disk fills, and has [files from 0.3.0, snapshots, or no room for metadata](storage/bug-full-btrfs-disk-is-failed.md). It counts as failed. † | Use XFS or ext4. |
| A Python process lowers [its limit on descriptors](python/bug-open-master-gives-zeros-at-the-descriptor-limit.md) to 0. Its client's network thread stops for good. † | Make a new client. |
| Fewer than three servers have [room for a series' pack](interfaces/bug-pack-waits-for-room-that-frames-have.md), though single frames would fit. Its frames, and those behind it in the block, end as `busy`. Halving the pack was written and dropped, since the lack of room shows only at the deadline. † | Free some space. |
| Putting frames again [mends a pack](interfaces/bug-frame-does-not-mend-a-rotten-pack.md) whose three copies have rotted only if they first came in the order of their numbers, or all come in their first order again. Otherwise they are `unavailable`. That order is written only in the pack. † | Put the frames into a new series. |
| Putting the same bytes [does not mend a file whose manifest is lost](interfaces/bug-put-cannot-mend-what-came-through-s3.md), if it came through S3 in parts of several sizes whose bytes repeat, or through 0.3.0 with `If-None-Match`. `put` searches for the parts' bounds, and gives up after 16 passes. † | Put it under a new ID. |
| Small chunks saturate the hard disks of three servers on busy cores. In one run of eight, all writes [stopped for 15 s](../decisions/hard-disks.md#small-chunks-a-third-time) beside idle disks. The cause is not traced. † | Give writers a rate bound. |

## Untrue errors and reports

| What happens | What to do |
|---|---|
| A server is [resumed from a snapshot](placement/bug-resumed-server.md) with no `/dev/vmclock0`, and restarts before it reaches a voter. If it has written more than it lost, the log still counts its lost copies one time in 65,536, or once it has written over 131,072 more pages of its journal. Disowning every such disk would rebuild sound ones. † | Do not resume servers from snapshots. After one, empty that server's folder. |
| By reading, a holder with a rotten copy and [a good duplicate on another disk](../runs/breaking-the-core-fixes.md) vouches for the chunk, although its note lies beside the rotten one. † | Run `scrub`. |
| By reading, a server that is only doubted to be deaf [is avoided even if two copies then share a rack](../runs/breaking-the-last-changes.md#the-transport). † | Mend its multicast. |
| In a soak that retires its runs, [the servers' space keeps growing](mount/bug-soak-has-unexplained-errors.md), from 5.5 to 6.3 GB in 15 minutes. No run has shown where that ends. † | Watch the free space. |
| A server starts while its flash [is slow for 2 s](storage/bug-busy-flash-passes-for-a-hard-disk.md), and takes it for a hard disk. † | Set `hard_disks`. |
| One NAT token [proves any alias](security/bug-one-key-evicts-all-routes.md), and a chain passes a batch on before its key's prefixes are checked. That costs only traffic. † | Revoke the key. |
| Data folders on datasets that share a pool [each count all its free space](storage/bug-folders-on-one-disk-count-its-space-twice.md). Folders on one device share theirs, but each dataset is a device of its own. † | Use one folder in each pool. |
| A whole series has [inner files with sparse numbers](interfaces/bug-missing-fails-a-series-with-sparse-files.md), such as previews. `ls --missing` calls those gaps, and exits 3. Names cannot tell them from a run that lost files. | Use `series missing`. |
| Two scans have names with random text, and one's numbers fill the other's gap exactly. `ls --missing` [takes them for one whole run](interfaces/bug-missing-finds-gaps-in-a-whole-run.md). † | Check each scan by itself. |
| A rule's place was mistyped. [Its finding for an open run](archive/bug-tier-forgets-a-place-that-failed.md) stays after the policy is corrected, and `scrub --archives` exits 4. † | Archive that run. |
| The writes of a cut's first 1.7 s [can say `busy`](consensus/bug-busy-in-a-slow-minority.md) in place of `no-majority`, if the voters were slow before it, or servers on the writer's side restart just then. Demanding a newer sign of life was tried, and blamed slow majorities for cuts. | Retry them. |
| With an `mtu` under 1500 on a network that passes no fragments, a limited key whose certificate is [over 1,173 bytes](transport/bug-control-packets-exceed-the-mtu.md) cannot write. † | Issue it with fewer prefixes. |
| An S3 upload races for a quota's last room, or its list of parts does not fit. It is refused, but [can leave its metadata](interfaces/bug-s3-refused-uploads-use-up-the-quota.md), which counts against the quota. The gateway asks for room first, but the log reserves none. | Raise the quota. |
| On overlayfs, a finished file has [the same inode number](interfaces/bug-paused-writer.md) as a deleted one that is mapped for writing. `put` says that it is open for writing, unless it runs as root. No fix has been tried. † | Pipe it in: `cat FILE \| chunkcast put ID -`. |

## Slow writes

| What happens | What to do |
|---|---|
| The ports of two leaders in turn, and of a follower, [drop large packets](consensus/bug-second-choked-leader-stalls-ten-seconds.md), as in a change of MTU. Writes stall for 1 to 3 s, and now and then for over 5. † | Change one voter's port at a time, 15 s apart. |
| On hosts with full cores, for 5 to 10 s after a power cut, [writes of 4 MB take 2 to 5 s](../runs/outside-check-runs.md#after-the-senders-one-judge-on-4b736d4b), and some end as `busy`. † | Give writers buffers that last that long. |
| On such hosts, a new client's call [can end up to 3.5 s after its timeout](../runs/outside-check-runs.md). A read can say `unavailable` in place of `busy`. Of two writers that put the same bytes under one ID at once, one can end as `busy`. † | Retry it. |
| A chunk is [larger than each disk's part of `disk_gb`](storage/bug-chunk-fits-no-disk.md). It is sent again until its timeout, and not refused for want of space. † | Raise `disk_gb`. |
| On a simulated machine that all voters share, [the backlog of an outage](laboratory/bug-tests-that-fail-now-and-then.md#the-backlog-after-an-outage) can last 5.9 s, where 5.5 is the aim. | Give writers a larger buffer. |
| A leader on a host with full cores [can acknowledge nothing for a second](bugs-found.md). With 160 servers, goodput is 52 to 87% for 2 s after an outage. Neither has been measured on this release. † | Give writers a buffer of 2 s. |

## Waits for an operator

| What happens | What to do |
|---|---|
| With `copysets` on, three stopped voters' folders had a [`chown` or `chmod`](consensus/bug-chown-passes-for-a-copy.md), their machines restart, and any server stays off. † | Start it, or run `chunkcast resume`. |
| A running voter's folder gets [a `chown`](consensus/bug-chown-makes-a-restart-pass-for-a-power-cut.md) before its machine has booted with this release, or on a file system that records no births. Its restart passes for a power cut. † | Start all servers, or run `chunkcast resume`. |
| A failed `keys revoke server:N` [shuts out the writers that heard of it](security/bug-lost-revocation-shuts-out-a-writer.md). † | Repeat it from the same folder. |
| Three voters were resumed from snapshots and made other commits, and [all five lose power](consensus/bug-two-histories-elect-nobody.md) before the other two are replaced. No leader is elected. Writes say `no-majority`, and `status` says `log-went-back`. | Run `recover`. |
| During `recover`, [fewer than three servers have room](recovery/bug-full-disks-leave-too-few-voters.md) for a voter. | Free some space on the full ones. Do not declare them lost. |

## Tests

| What happens | What to do |
|---|---|
| With two of six servers paused, or [beside a full rack](placement/bug-writes-wait-beside-a-full-rack.md), `chunkcast sim` [reports a stall](laboratory/bug-checker-demands-impossible-writes.md) on about one seed in 10,000. Its stores of 3 MB can say `full` at 70%. | Check whether three servers had room. |
| On full cores, three scenarios of the outside check [refused writes late, or for another reason than the judge allows](../runs/independent-tests-since-1249453d.md#the-outside-check). The records were not kept. In `fullness`, `tier` passed over two older runs, as it does with one that it cannot yet evict. † | Run them on free cores, and read the record if one fails. |
| A few seeds of `chunkcast sim` report a stall or a wrong refusal, and lose nothing: 4200195, 20000091, and 347 as a series. About one `--disasters` seed in 1,500 [ends without a working cluster](../runs/breaking-the-election.md#seeds-that-end-without-a-working-cluster). † | Read the seed's report. |
| The checker demands answers about [a run whose retirement is not firm](../runs/last-seeds.md#a-retirement-is-not-firm), as in seed 903735, and from [a holder whose copy moved with no fault](../runs/last-seeds.md#a-copy-moved-with-no-fault), as in 908136. † | Read the seed's history. |
| Some simulated tests [pass only by their seeds](laboratory/bug-tests-that-fail-now-and-then.md). † | Read the record of the failed run. |
| On Python 3.14, `test_exit_with_frames` is reported to fail with a fork server. No job runs the package on [Python 3.10](python/bug-allowed-releases-do-not-work.md). † | Run that test on an earlier Python. |
