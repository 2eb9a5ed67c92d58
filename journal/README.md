# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice,
and what failed on the way. Figures are as they were on the day; [docs/](../docs) has the newest.

## The whole

- [The baseline](runs/baseline.md)
- [Five trade-offs, each built both ways](decisions/trade-offs.md)
- [Bugs found](bugs/bugs-found.md)
- [Checking the promises from outside](decisions/outside-checks.md)
- [Runs of the outside check](runs/outside-check-runs.md)
- [Checking the promises near and past capacity](runs/promises-under-load.md)

## Moving a chunk

- [Choosing the candidate groups](decisions/candidate-groups.md)
- [Credit: a limit and a pace](decisions/credit.md)
- [Credit against an advertised rate with loss-driven windows](decisions/rate-against-credit.md)
- [Rate control outside its own harness](decisions/rate-control-under-noise.md)
- [A congestion controller that passes on every seed](decisions/congestion-control.md)
- [Who asks for repairs, and by which path](decisions/nack-path.md)
- [Resending against Reed-Solomon parity](decisions/parity.md)
- [When a spare is promoted](decisions/hedging.md)
- [Narrowing against always six wide](decisions/narrowing.md)
- [Receivers nap while data is dense](decisions/napping-receivers.md)
- [One writer on many cores: sending lanes against shards](decisions/sending-lanes.md)
- [A server's receive path: streaming stores, and two threads that take turns](decisions/receive-path.md)
- [Sealing datagrams, and refusing replays without trusting clocks](decisions/datagram-replays.md)

## Deciding who holds it

- [One way to become a holder, and one way to lose a copy](decisions/one-path-to-the-log.md)
- [The placement rule, and what the model says of it](decisions/placement-rule.md)
- [The holders tell the writer, by datagram](decisions/who-tells-the-writer.md)
- [A retry must hear from its holders](decisions/retries.md)
- [Batching claims without a timer](decisions/claim-batching.md)
- [Offering the log more than it can commit](decisions/log-overload.md)
- [Slow is not dead](decisions/slow-is-not-dead.md)
- [A window of questions for each server](decisions/questions-per-server.md)
- [Reads without a leader](decisions/reads-without-a-leader.md)
- [A share for each key](decisions/client-shares.md)
- [Keeping 288 million records](decisions/placement-table.md)
- [Clearing a run's records without tombstones](decisions/clearing-ranges.md)
- [A snapshot that the log need not outlast](decisions/live-snapshots.md)
- [Room for the log](decisions/room-for-the-log.md)
- [Driving raft-rs without its Ready loop](decisions/driving-raft.md)
- [A voter on an old disk](decisions/old-disks.md)
- [When a voter's own disk hangs, rots or fills](decisions/voters-own-disks.md)
- [Finding what a dead server held](decisions/healing-and-fencing.md)
- [Healing small chunks beside the writers](decisions/healing-under-load.md)
- [Retiring a run, and following one](decisions/retire-and-follow.md)
- [Signed retirements, without limit](decisions/signed-retirements.md)
- [An identity for each founding](decisions/foundings.md)
- [Recovering when the voters' disks are lost](decisions/recovery.md)

## Keeping it

- [A journal apart from the segments](decisions/store-journal.md)
- [How the store writes](decisions/store-writes.md)
- [Segments that belong to one run, against an allocator of extents](decisions/segments-or-extents.md)
- [Freeing files without holding up syncs](decisions/freeing-files.md)
- [Knowing which servers are full](decisions/fullness.md)
- [Several disks in one server](decisions/several-disks.md)

## Speed and scale

- [Following the bottleneck of flat-out ingest](decisions/ingest-bottlenecks.md)
- [Writing a chunk while it arrives](decisions/writing-while-arriving.md), with the timeline of one write
- [Where the slowest requests came from](decisions/slow-requests.md)
- [Overload that fed itself, and the window that ended it](decisions/overload.md), with oldest first against newest first
- [Large chunks at and above the disks' peak](decisions/disks-at-their-peak.md)
- [Ten thousand small writes a second](decisions/small-writes.md)
- [What 600 servers showed that the simulator did not](decisions/scale.md)
- [Why goodput sank under overload on 40 machines](runs/overload-on-many-machines.md)

## The laboratory

- [A switch model fast enough for Larkspur](decisions/switch-model.md)
- [The relay: many threads, one model](decisions/relay-threads.md)
- [Giving the simulator processors](decisions/simulated-processors.md)
- [Judging a history](decisions/judging-histories.md)
- [Clusters on one machine](decisions/local-clusters.md)

## For users and operators

- [The Python binding](decisions/python-binding.md)
- [Files in parts, and a gateway with no state](decisions/files-in-parts.md)
- [The detector's receiver](decisions/detector-receiver.md)
- [Watching a cluster](decisions/watching-a-cluster.md)

## One file for each bug

These were found in commit fcecef5, or while mending it. [known-issues.md](../docs/reference/known-issues.md) says which are open.

- Bug 1: [A put was acknowledged with one living copy](bugs/placement/bug-01-dead-holders.md)
- Bug 2: [Two old voter disks made the log forget chunks](bugs/consensus/bug-02-two-old-voter-disks.md)
- Bug 3: [Nothing noticed that the log had gone back](bugs/consensus/bug-03-the-log-went-back.md)
- Bug 4: [A disk that was mounted under a running server was overwritten](bugs/recovery/bug-04-late-mount.md)
- Bug 5: [One old disk lost an entry that was committed together with a promotion](bugs/consensus/bug-05-old-disk-at-a-promotion.md)
- Bug 6: [`status` said `healthy` for a server that had just been emptied](bugs/placement/bug-06-healthy-after-emptying.md)
- Bug 7: [A minority refused acknowledged chunks whose holder it could reach](bugs/consensus/bug-07-minority-refuses.md)
- Bug 8: [Under steady writes no scrub ever ended](bugs/storage/bug-08-scrub-never-ends.md)
- Bug 9: [Healing stopped while the voters were full](bugs/consensus/bug-09-no-healing-while-voters-full.md)
- Bug 10: [A zeroed end of the journal made the store delete intact copies](bugs/storage/bug-10-zeroed-end-after-compaction.md)
- Bug 11: [A server whose disk had failed was not fenced](bugs/storage/bug-11-failed-disk-never-fenced.md)
- Bug 12: [A missing segment file was not reported](bugs/storage/bug-12-missing-segment.md)
- Bug 13: [A process whose session was replaced kept its successor's copies counted](bugs/placement/bug-13-replaced-process-counts-as-up.md)
- Bug 14: [A retry was acknowledged on pending copies that had rotted](bugs/storage/bug-14-rotten-pending-copies.md)
- Bug 15: [Three of five voters ran, and no write was taken](bugs/consensus/bug-15-restart-with-two-dead-voters.md)
- Bug 16: [A power cut just after a promotion stopped every election](bugs/consensus/bug-16-floor-that-only-a-learner-reaches.md)
- Bug 17: [`recover` denied the chunks of a server that was switched off](bugs/recovery/bug-17-recover-denies-an-absent-servers-chunks.md)
- Bug 18: [A large disk that was being searched was taken for hung](bugs/storage/bug-18-large-disks-taken-for-hung.md)
- Bug 18: [A server's report counted although one of its disks was missing](bugs/recovery/bug-18-report-without-a-disk.md)
- Bug 19: [Two successors of one log both stayed live](bugs/recovery/bug-19-two-successors.md)
- Bug 20: [Chunks under a name that `recover` had freed were deleted](bugs/recovery/bug-20-freed-name-swallows-chunks.md)
- Bug 21: [`init` was accepted beside a recovered cluster](bugs/recovery/bug-21-init-beside-a-recovered-cluster.md)
- Bug 22: [A second `init` denied a chunk and changed it](bugs/recovery/bug-22-second-init-changes-a-chunk.md)
- Bug 23: [A successor was open with one voter](bugs/recovery/bug-23-successor-with-one-voter.md)
- Bug 24: [A retirement was undone, and later deleted new chunks](bugs/recovery/bug-24-retirement-undone.md)
- Bug 25: [Files that had lost a part passed every check after `recover`](bugs/interfaces/bug-25-files-with-lost-parts.md)
- Bug 26: [`recover` did not wait for servers that no answering server knew](bugs/recovery/bug-26-servers-that-nobody-knows.md)
- Bug 27: [`recover` failed once the map had about 2,000 names](bugs/recovery/bug-27-recover-with-many-names.md)
- Bug 28: [One unsigned map from any server replaced the log](bugs/security/bug-28-false-successor-map.md)
- Bug 29: [A server that never had a seat could pose as a voter](bugs/security/bug-29-seatless-server-unseats-voters.md)
- Bug 30: [One request with no key exhausted the S3 gateway's memory](bugs/interfaces/bug-30-form-exhausts-memory.md)
- Bug 31: [Lookups of IDs with many slashes stopped all writes](bugs/security/bug-31-deep-ids-stall-voters.md)
- Bug 32: [Idle connections failed a disk until the next restart](bugs/security/bug-32-strangers-use-up-descriptors.md)
- Bug 33: [A second's burst from a writer wedged a server for minutes](bugs/security/bug-33-repeated-wrong-chunk.md)
- Bug 34: [A writer held all of a server's memory with one poll a second](bugs/security/bug-34-stalled-transfers-hold-memory.md)
- Bug 35: [Any local account could read the chunks](bugs/security/bug-35-chunks-readable-by-any-user.md)
- Bug 35: [Any local account could read the receiver's spool](bugs/interfaces/bug-35-spool-readable-by-any-user.md)
- Bug 36: [`ls --missing` passed a grid scan that lacked frames](bugs/interfaces/bug-36-gaps-in-a-grid.md)
- Bug 37: [`retire` listed parts that another file needed](bugs/interfaces/bug-37-retire-lists-a-shared-part.md)
- Bug 38: [With two threads on one Python writer, `flush()` returned with nothing stored](bugs/interfaces/bug-38-shared-flush-says-saved.md)
- Bug 39: [`put` of a changing file stored bytes that it never held](bugs/interfaces/bug-39-put-of-a-changing-file.md)
- Bug 40: [After one protocol error the receiver never connected again](bugs/interfaces/bug-40-receiver-never-reconnects.md)
- Bug 41: [A killed receiver lost the images of its last second](bugs/interfaces/bug-41-unspooled-images.md)
- Bug 42: [A series that was cut short by a kill got no verdict](bugs/interfaces/bug-42-no-verdict-after-a-kill.md)
- Bug 43: [A retired series stopped the receiver for good](bugs/interfaces/bug-43-retired-series-wedges-receiver.md)
- Bug 44: [The gateway answered 200 to writes that it did not carry out](bugs/interfaces/bug-44-s3-ignored-requests.md)
- Bug 45: [`open_array` gave the frames of two series as one](bugs/interfaces/bug-45-array-mixes-two-series.md)
- Bug 46: [Python exited with 0 and dropped a writer's frames in silence](bugs/interfaces/bug-46-exit-drops-frames.md)
- Bug 47: [Ctrl-C in `close()` lost the frames that it was handing back](bugs/interfaces/bug-47-ctrl-c-loses-failed-frames.md)
- Bug 48: [A form's file was stored under the name `${filename}`](bugs/interfaces/bug-48-form-ignores-filename.md)
- Bug 49: [Valid form uploads got 400](bugs/interfaces/bug-49-form-refuses-binary-files.md)
- Bug 50: [Behind a TLS proxy, boto3's uploads got 411](bugs/interfaces/bug-50-streamed-uploads.md)
- Bug 51: [`put` of a folder started over each time](bugs/interfaces/bug-51-folder-put-never-resumes.md)
- Bug 52: [A leader whose port dropped large packets kept the lead](bugs/consensus/bug-52-leader-loses-large-packets.md)
- Bug 53: [A server that started before its address existed was never started again](bugs/network/bug-53-address-late-at-boot.md)
- Bug 54: [A voter that missed half a minute of log had to copy the whole table](bugs/consensus/bug-54-returned-voter-stalls-the-majority.md)
- Bug 55: [A leader whose checkpoints stalled kept the lead](bugs/consensus/bug-55-leader-with-stalled-checkpoints.md)
- Bug 56: [One full disk stopped retirements and writes on a server's other disks](bugs/storage/bug-56-one-full-disk-stops-the-others.md)
- Bug 57: [A leader that stalled while it removed a dead seat removed a healthy one too](bugs/consensus/bug-57-stalled-leader-unseats-a-healthy-voter.md)
- Bug 58: [A voter with a bad sector in its table was never replaced](bugs/consensus/bug-58-voter-table-bad-sector.md)
- Bug 59: [A call outlived its timeout while it waited for its turn](bugs/interfaces/bug-59-call-outlives-its-timeout.md)
- Bug 60: [No read succeeded if handshakes took over 1.5 s](bugs/transport/bug-60-slow-handshakes.md)
- Bug 61: [Merging open segments could loop for ever](bugs/storage/bug-61-packing-never-ends.md)
- Bug 62: [A disk that hung at the start kept the whole server down](bugs/storage/bug-62-hung-disk-stops-the-start.md)
- Bug 63: [The Rust client's defaults ended it on a unicast cluster](bugs/interfaces/bug-63-default-client-without-multicast.md)
- Bug 64: [A network device that was made anew never heard multicast again](bugs/network/bug-64-device-made-anew.md)
- Bug 65: [A client whose machine got another address never wrote again](bugs/network/bug-65-client-gets-new-address.md)
- Bug 66: [A bad sector in a hint stopped the store from opening](bugs/storage/bug-66-bad-sector-in-a-hint.md)
- Bug 67: [Another cluster at a founder's address turned `no-majority` into `denied`](bugs/security/bug-67-stranger-at-a-voters-address.md)
- Bug 68: [A chunk could stay on two disks of one server for good](bugs/storage/bug-68-duplicates-on-two-disks.md)
- Bug 69: [Group addresses could run out of the multicast range](bugs/transport/bug-69-group-addresses.md)
- Bug 70: [Overload ended writes with `unavailable`](bugs/transport/bug-70-overload-says-unavailable.md)
- Bug 71: [One slow receiver stalled writes for up to 17 s](bugs/transport/bug-71-slow-receiver-throttles-its-half.md)
- Bug 72: [One dead server of eight took goodput to 43% of unicast's](bugs/transport/bug-72-dead-server-halves-goodput.md)
- Bug 73: [Behind shallow buffers, repairs take goodput below unicast's](bugs/transport/bug-73-congestion-collapse-shallow-buffers.md)
- Bug 74: [With multicast lost, writers did not stay with unicast](bugs/transport/bug-74-multicast-lost.md)
- Bug 75: [Servers that heard offers but no data were not routed around](bugs/transport/bug-75-deaf-to-data.md)
- Bug 76: [A majority behind slow links was called `no-majority`](bugs/consensus/bug-76-no-majority-behind-slow-voters.md)
- Bug 77: [A cluster that was short of processor time said `no-majority` and `unavailable`, and collapsed](bugs/consensus/bug-77-starved-host-says-no-majority.md)
- [A majority that gives no sign for a second and a half is called `no-majority` (open, no fix possible)](bugs/consensus/bug-slow-majority-or-none.md)
- [A cut that comes while the voters are slow can be called `busy` for 1.7 s (open, no fix keeps both promises)](bugs/consensus/bug-busy-in-a-slow-minority.md)
- [A writer took its own stalls for a queue at the voters, and lost frames](bugs/transport/bug-writer-holds-back-for-its-own-stalls.md)
- Bug 78: [Random loss passes for overflow](bugs/transport/bug-78-random-loss-passes-for-overflow.md)
- Bug 79: [After 36 idle minutes a writer flooded its own slow link](bugs/transport/bug-79-stale-stamp.md)
- Bug 80: [Clock drift passed for a queue](bugs/transport/bug-80-clock-drift-passes-for-a-queue.md)
- Bug 81: [The cluster said that it was full while two servers were 90% empty](bugs/transport/bug-81-room-left-unused.md)
- [The checker knew of no roll call](bugs/laboratory/bug-checker-knew-of-no-roll-call.md)
- [A server's key could take a holder's place with no copy](bugs/placement/bug-claim-displaces-a-holder.md)
- [Links that crawled for a moment passed for deafness, and cost 8 s of unicast](bugs/transport/bug-crawling-links-pass-for-deafness.md)
- [Voters of two histories passed for a majority, and `status` said `busy` for good](bugs/consensus/bug-diverged-voters-pass-for-a-majority.md)
- [A deposed leader took a sound follower for one of another history](bugs/consensus/bug-sound-follower-taken-for-diverged.md)
- [`drain --wait` returned while a claim of the server could still commit](bugs/placement/bug-drain-ignores-pending-claims.md)
- [`drain --wait` called a server drained whose last copies the log did not know](bugs/recovery/bug-drained-before-its-report.md)
- [One server's key could give a reader false bytes (open after an upgrade or new keys, until readers are told that every copy has a receipt)](bugs/security/bug-false-record-for-a-reader.md)
- [Receipts for old copies used up the reserve of a full disk](bugs/storage/bug-receipts-use-a-full-disks-reserve.md)
- [A receipt counted for more than a majority, or than three true copies](bugs/security/bug-receipt-overrules-the-living.md)
- [After `recover`, a last copy was `unavailable` until the healer came to it](bugs/placement/bug-last-copies-wait-their-turn.md)
- [After `recover`, readers put one receipt into the log many times](bugs/security/bug-repeated-proofs.md)
- [A foreign server that lacked a disk called that disk's IDs free](bugs/recovery/bug-foreign-server-lacks-a-disk.md)
- [Any server's key could forge an acknowledgement](bugs/security/bug-forged-acknowledgement.md)
- [Any server's key could end a write as `conflict` or `retired`](bugs/security/bug-forged-conflict.md)
- [`get` of a run stopped at `a` and `a/b`, and did not sync its folders](bugs/interfaces/bug-get-of-a-run.md)
- [`status` said `healthy` while no write or read could succeed](bugs/network/bug-healthy-behind-closed-ports.md)
- [A spool disk that hung stopped a receiver](bugs/interfaces/bug-hung-spool-stops-a-receiver.md)
- [A log that hung stopped a receiver](bugs/interfaces/bug-hung-log-stops-a-receiver.md)
- [A receiver gave up messages that its spool had failed to sync](bugs/interfaces/bug-spool-that-fails-to-sync.md)
- [A file was called stored although a part had been retired during its upload](bugs/interfaces/bug-part-retired-during-its-upload.md)
- [One failed read set a spooled message aside](bugs/interfaces/bug-one-failed-read-of-the-spool.md)
- [One bad file kept the whole spool shut](bugs/interfaces/bug-one-bad-file-shuts-the-spool.md)
- [A series that awaited its trigger was called incomplete](bugs/interfaces/bug-armed-series-is-given-up.md)
- [A series with no `end` got no verdict if the next one was short](bugs/interfaces/bug-aborted-series-gets-no-verdict.md)
- [A receiver that was told to stop first sent its whole spool](bugs/interfaces/bug-stop-waits-for-the-spool.md)
- [A stopping receiver called a series incomplete, and then completed it](bugs/interfaces/bug-stale-last-verdict.md)
- [A receiver that was killed beside a hung disk kept its share of the frames](bugs/interfaces/bug-killed-receiver-keeps-its-share.md)
- [`status` said `healthy` while multicast or large packets were lost](bugs/transport/bug-healthy-without-multicast.md)
- [A `recover` that was killed and repeated did not ask how many servers there are](bugs/recovery/bug-killed-recover-skips-the-count.md)
- [A ledger of over 16 MiB blocked snapshots](bugs/consensus/bug-large-ledger-blocks-snapshots.md)
- [A restored log went on taking IDs although a server had shown that it went back](bugs/recovery/bug-late-witnesses.md)
- [A restored log acknowledged a retirement that no server archived](bugs/consensus/bug-restored-log-loses-a-retirement.md)
- [What one server's key can do to a `recover`](bugs/security/bug-lies-to-a-successor.md)
- [A lost end of the journal and a second fault cost copies, some unnoticed](bugs/storage/bug-lost-journal-end-and-a-second-fault.md)
- [Behind uplinks of 200 Mb/s, goodput is below unicast's](bugs/transport/bug-narrow-uplinks-fall-below-unicast.md)
- [Goodput collapses behind a full uplink that gives control packets no priority (open)](bugs/transport/bug-collapse-without-priority.md)
- [No write finishes behind a full uplink whose queue counts packets (open)](bugs/transport/bug-queue-that-counts-packets.md)
- [Multicast falls behind unicast on a path that loses only data (open)](bugs/transport/bug-multicast-on-a-path-that-loses-data.md)
- [Ports share a full uplink unequally (partly open)](bugs/transport/bug-ports-share-an-uplink-unequally.md)
- [A new disk replayed every retirement before its server freed anything](bugs/storage/bug-new-disk-replays-retirements.md)
- [`ls --missing --pattern` passed a run that lacked a whole series](bugs/interfaces/bug-pattern-hides-an-absent-series.md)
- [Two pinned seeds passed without their fixes](bugs/laboratory/bug-pinned-seeds-tested-nothing.md)
- [After `recover`, an ID that lost every copy can read as a rival's bytes](bugs/recovery/bug-recover-adopts-a-rival.md)
- [One completely full disk could keep a successor log shut](bugs/recovery/bug-full-disk-after-a-retirement-holds-up-recover.md)
- [Partly open: `recover` waited while fewer than four servers had room for a voter](bugs/recovery/bug-full-disks-leave-too-few-voters.md)
- [A recovered log lost its fourth vote for good, and `recover` waited for a full `voter_data`](bugs/consensus/bug-fourth-vote-is-not-given-back.md)
- [Two voters were a majority while the fourth was given a new seat](bugs/consensus/bug-reseating-leaves-two-a-majority.md)
- [Partly open: a disk with no journal page left freed no segment that runs share](bugs/storage/bug-full-disk-keeps-shared-segments.md)
- [A report from a full disk could forget a committed copy, or undo a retirement](bugs/recovery/bug-report-from-a-full-disk-forgets-too-much.md)
- [`recover --force` forgot a drain](bugs/recovery/bug-recover-forgets-a-drain.md)
- [Open: `recover` is wrong if what it is told is wrong](bugs/recovery/bug-recover-takes-the-operators-word.md)
- [A server that was resumed from a snapshot of its memory went back unnoticed](bugs/placement/bug-resumed-server.md)
- [Open: a voter that is resumed from a snapshot of its memory can lose a commit](bugs/consensus/bug-resumed-voter.md)
- [Voters that returned to three resumed ones denied chunks](bugs/consensus/bug-return-to-three-resumed-voters.md)
- [Open: after a power cut, voters of two histories elect nobody](bugs/consensus/bug-two-histories-elect-nobody.md)
- [A resumed leader gave new entries the names of forgotten commits](bugs/consensus/bug-resumed-leader-forges-entries.md)
- [With no leader, running servers were called down, and too many voters were blamed (partly open)](bugs/consensus/bug-untrue-words-with-no-leader.md)
- [A retirement that was lost with the journal's end was never carried out](bugs/storage/bug-retirement-lost-with-the-journals-end.md)
- [Two answers of the S3 gateway were not well-formed XML](bugs/interfaces/bug-s3-malformed-xml.md)
- [A server whose address changed went on running, out of reach](bugs/network/bug-server-gets-new-address.md)
- [A new leader that found six seats removed a healthy one](bugs/consensus/bug-new-leader-unseats-a-healthy-voter.md)
- [Under storm control, a writer flooded its link with repairs](bugs/transport/bug-throttled-multicast.md)
- [A read over a slow link failed, with time to spare](bugs/transport/bug-read-over-a-slow-link.md)
- [A successor that was still shut acknowledged retries and retirements](bugs/recovery/bug-shut-successor-acknowledges.md)
- [A successor that was still shut confirmed placements](bugs/recovery/bug-shut-successor-confirms-placements.md)
- [A successor could give a disk the incarnation that its sibling had given it](bugs/recovery/bug-sibling-repeats-an-incarnation.md)
- [With only three servers, one whose fsyncs took 3 s stopped writes](bugs/storage/bug-slow-disk-among-three-servers.md)
- [With three servers, a write never ended if one disk took over 30 s for it](bugs/storage/bug-write-never-ends-on-a-very-slow-disk.md)
- [The `slow_disk` fault could outlast its end by a minute](bugs/laboratory/bug-slow-disk-fault-outlasts-heal.md)
- [With a low limit on open files, the stores took the voter's descriptors](bugs/consensus/bug-stores-take-the-voters-descriptors.md)
- [After a restore, a voter that got its own folder back denied chunks](bugs/consensus/bug-two-leaders-after-a-restore.md)
- [After a wrong `--trust-disk`, the voters that returned reopened the log](bugs/consensus/bug-two-leaders-after-wrong-trust.md)
- [A minority refused a chunk that was committed but never acknowledged](bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md)
- [One false finding of deafness made a writer flood its crawling link](bugs/transport/bug-false-deafness-floods-a-crawling-link.md)
- [A server that answered a survey late was flooded](bugs/transport/bug-late-answer-to-a-survey-floods-a-port.md)
- [One lost probe passed for a dead server](bugs/transport/bug-lost-probe-passes-for-a-dead-server.md)
- [With dozens of writers, an overload fed itself for half a minute](bugs/transport/bug-questions-crowd-out-writes.md)
- [With one server dead, a writer with no rate bound lost half of its goodput (partly open)](bugs/transport/bug-unbounded-writer-floods-its-link.md)
- [Behind full uplinks, sound ports passed for crawling ones](bugs/transport/bug-widening-behind-full-uplinks.md)
- [The backlog of an outage went to the voters' machines, and cleared slowly](bugs/consensus/bug-backlog-starves-the-voters.md)
- [While the log waited for servers, the client's error did not say so](bugs/interfaces/bug-errors-name-no-command.md)
- [`failure-at-peak.toml` loses frames on a real disk, because the device slows](bugs/storage/bug-failure-at-peak-on-disk.md)
- [No bug: `status` says `healthy` while a large file lacks a part](bugs/interfaces/bug-healthy-with-a-lost-part.md)
- [Dozens of writers on a lossy path waited for seconds](bugs/transport/bug-many-writers-on-a-lossy-path.md)
- [`put` stored half a file whose writer paused](bugs/interfaces/bug-paused-writer.md)
- [A file that was being written through a mapping got no wait](bugs/interfaces/bug-mapped-writer-gets-no-wait.md)
- [A client's cache hid a writer on the file server (partly open)](bugs/interfaces/bug-cache-hides-a-remote-writer.md)
- [During `recover`, a rival could beat a last copy whose disk is not mounted (partly open)](bugs/recovery/bug-rival-beats-an-unmounted-disk.md)
- [Open: after a disk has failed, `recover` can name the wrong disk as not mounted](bugs/recovery/bug-recover-names-the-wrong-disk.md)
- [Open: a map that could not be saved is not saved again](bugs/recovery/bug-map-is-not-saved-again.md)
- [Open: a shut successor gives generations above those of a log that is still live](bugs/recovery/bug-shut-successors-generation.md)
- [Open: the checker demands writes that the cluster has reason to refuse](bugs/laboratory/bug-checker-demands-impossible-writes.md)
- [A file that had lost its part list could not be retired](bugs/interfaces/bug-file-with-no-part-list-stays.md)
- [A `put` that met a conflict ended after its timeout](bugs/placement/bug-late-conflict.md)
- [The checker expected writes on servers that had filled beside a full rack](bugs/placement/bug-writes-wait-beside-a-full-rack.md)
- [A receiver that was short of processor time spooled images seconds late](bugs/interfaces/bug-starved-receiver-spools-late.md)
- [A voter that met a shortage of descriptors at its start never ran](bugs/consensus/bug-voter-without-descriptors.md)
- [A voter whose own disk was mounted late never started](bugs/recovery/bug-late-mount-of-the-voters-disk.md)
- [A refused folder that was full or read-only kept its server's other disks out](bugs/recovery/bug-bare-folder-stops-the-other-disks.md)
- [A postponed note moved a disk's saved position of the log back](bugs/consensus/bug-postponed-note-moves-the-position-back.md)
- [One server's hung disk kept the other voters of its machine from starting](bugs/storage/bug-hung-disk-stops-its-neighbours.md)
- [A disk that failed and then hung held up its server's reads for ever](bugs/storage/bug-failed-disk-that-then-hangs.md)
- [A full disk that had once crashed in a write could not register with a successor log](bugs/recovery/bug-full-disk-after-a-crash-holds-up-recover.md)
- [`discard` said `unavailable` just after a server's start, even to a key that may never use it](bugs/storage/bug-discard-just-after-a-start.md)
- [An overloaded reader was told `unavailable` (partly open)](bugs/transport/bug-overloaded-reader-is-told-unavailable.md)
- [Overloaded holders are sent their chunks again (partly open)](bugs/transport/bug-slow-holders-are-sent-chunks-again.md)
- [A holder whose disk hangs costs a few writes over 2 s (open)](bugs/placement/bug-hung-holder-costs-two-seconds.md)
- [The checker expected a drained server to serve a chunk that it had given up](bugs/placement/bug-drained-chunk-that-was-retired.md)
- [On a few heavy seeds a writer waits for seconds (open)](bugs/transport/bug-slow-writers-on-heavy-seeds.md)
- [One writer's slow link put off the repairs of the others](bugs/transport/bug-anothers-queue-delays-repairs.md)
- [A writer that was paused in a transfer then trickled for seconds](bugs/transport/bug-unconfirmed-repairs-after-a-pause.md)
- [A keeper whose port crawled was never replaced (partly open)](bugs/transport/bug-crawling-keeper-paces-its-group.md)
- [A leader behind a slow link kept the lead](bugs/consensus/bug-slow-leader-keeps-the-lead.md)
- [Equally starved voters handed the lead over (partly open)](bugs/consensus/bug-starved-voters-hand-over.md)
