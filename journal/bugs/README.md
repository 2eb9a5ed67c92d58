# Bugs

One file for each: how it showed, its cause, and its fix. Those found before commit fcecef5 [share one](bugs-found.md).

## Consensus

- [A cut that comes while the voters are slow can be called `busy` for 1.7 s (open, no fix keeps both promises)](consensus/bug-busy-in-a-slow-minority.md)
- [A deposed leader took a sound follower for one of another history](consensus/bug-sound-follower-taken-for-diverged.md)
- [A leader behind a slow link kept the lead](consensus/bug-slow-leader-keeps-the-lead.md)
- [A leader that stalled while it removed a dead seat removed a healthy one too](consensus/bug-57-stalled-leader-unseats-a-healthy-voter.md)
- [A leader whose checkpoints stalled kept the lead](consensus/bug-55-leader-with-stalled-checkpoints.md)
- [A leader whose port dropped large packets kept the lead](consensus/bug-52-leader-loses-large-packets.md)
- [A ledger of over 16 MiB blocked snapshots](consensus/bug-large-ledger-blocks-snapshots.md)
- [A log on its reserve never ended its roll call, and used the reserve up while idle](consensus/bug-rationed-log-never-ends-its-roll-call.md)
- [A majority that gives no sign for a second and a half is called `no-majority` (open, no fix possible)](consensus/bug-slow-majority-or-none.md)
- [A minority refused a chunk that was committed but never acknowledged](consensus/bug-unacknowledged-chunk-in-a-minority.md)
- [A minority refused acknowledged chunks whose holder it could reach](consensus/bug-07-minority-refuses.md)
- [A new leader that found six seats removed a healthy one](consensus/bug-new-leader-unseats-a-healthy-voter.md)
- [A postponed note moved a disk's saved position of the log back](consensus/bug-postponed-note-moves-the-position-back.md)
- [A power cut just after a promotion stopped every election](consensus/bug-16-floor-that-only-a-learner-reaches.md)
- [A recovered log lost its fourth vote for good, and `recover` waited for a full `voter_data`](consensus/bug-fourth-vote-is-not-given-back.md)
- [A restored log acknowledged a retirement that no server archived](consensus/bug-restored-log-loses-a-retirement.md)
- [A resumed leader gave new entries the names of forgotten commits](consensus/bug-resumed-leader-forges-entries.md)
- [A voter that met a shortage of descriptors at its start never ran](consensus/bug-voter-without-descriptors.md)
- [A voter that missed half a minute of log had to copy the whole table](consensus/bug-54-returned-voter-stalls-the-majority.md)
- [A voter that was only cut off lost its seat, with no successor](consensus/bug-cut-off-voter-loses-its-seat.md)
- [A voter that went back without starting lost commits](consensus/bug-resumed-voter.md)
- [A voter with a bad sector in its table was never replaced](consensus/bug-58-voter-table-bad-sector.md)
- [After a `chown`, a voter's folder passes for a copy](consensus/bug-chown-passes-for-a-copy.md)
- [After a power cut, voters waited 3.5 s for a wiped one (open)](consensus/bug-slow-restart-beside-a-wiped-voter.md)
- [After a restore, a voter that got its own folder back denied chunks](consensus/bug-two-leaders-after-a-restore.md)
- [After a wrong `--trust-disk`, the voters that returned reopened the log](consensus/bug-two-leaders-after-wrong-trust.md)
- [Bug 76: a majority behind slow links was called `no-majority`](consensus/bug-76-no-majority-behind-slow-voters.md)
- [Bug 77: a cluster that was short of processor time said `no-majority` and `unavailable`, and collapsed](consensus/bug-77-starved-host-says-no-majority.md)
- [Claims used up the log's reserve before the leader rationed it](consensus/bug-claims-outrun-the-rationing.md)
- [Equally starved voters handed the lead over](consensus/bug-starved-voters-hand-over.md)
- [Healing stopped while the voters were full](consensus/bug-09-no-healing-while-voters-full.md)
- [Nothing noticed that the log had gone back](consensus/bug-03-the-log-went-back.md)
- [One bad row in one voter's table stopped all writes after a power cut](consensus/bug-bad-row-stops-a-restart.md)
- [One old disk lost an entry that was committed together with a promotion](consensus/bug-05-old-disk-at-a-promotion.md)
- [Open: after a power cut, voters of two histories elect nobody](consensus/bug-two-histories-elect-nobody.md)
- [Retirements stopped voters whose disks were full](consensus/bug-retirements-stop-full-voters.md)
- [The backlog of an outage went to the voters' machines, and cleared slowly](consensus/bug-backlog-starves-the-voters.md)
- [Three of five voters ran, and no write was taken](consensus/bug-15-restart-with-two-dead-voters.md)
- [Two old voter disks made the log forget chunks](consensus/bug-02-two-old-voter-disks.md)
- [Two voters were a majority while the fourth was given a new seat](consensus/bug-reseating-leaves-two-a-majority.md)
- [Voters of two histories passed for a majority, and `status` said `busy` for good](consensus/bug-diverged-voters-pass-for-a-majority.md)
- [Voters that returned to three resumed ones denied chunks](consensus/bug-return-to-three-resumed-voters.md)
- [With a low limit on open files, the stores took the voter's descriptors](consensus/bug-stores-take-the-voters-descriptors.md)
- [With a rack off, one dead disk stops all writes](consensus/bug-copysets-need-every-voters-store.md)
- [With no leader, running servers were called down, and too many voters were blamed](consensus/bug-untrue-words-with-no-leader.md)

## Interfaces

- [A bucket in the host's name bound the wrong ID](interfaces/bug-s3-bucket-in-the-hosts-name.md)
- [A buffered writer in a minority handed its frames back as `busy`](interfaces/bug-last-try-says-busy.md)
- [A call outlived its timeout while it waited for its turn](interfaces/bug-59-call-outlives-its-timeout.md)
- [A client's cache hid a writer on the file server](interfaces/bug-cache-hides-a-remote-writer.md)
- [A file that had lost its part list could not be retired](interfaces/bug-file-with-no-part-list-stays.md)
- [A file that was being written through a mapping got no wait](interfaces/bug-mapped-writer-gets-no-wait.md)
- [A file was called stored although a part had been retired during its upload](interfaces/bug-part-retired-during-its-upload.md)
- [A form's file was stored under the name `${filename}`](interfaces/bug-48-form-ignores-filename.md)
- [A group of followers passed over frames, or could not be joined](interfaces/bug-groups-pass-over-frames.md)
- [A killed receiver lost the images of its last second](interfaces/bug-41-unspooled-images.md)
- [A limited key was not shown all its runs, quotas and groups](interfaces/bug-limited-keys-miss-their-own.md)
- [A log that hung stopped a receiver](interfaces/bug-hung-log-stops-a-receiver.md)
- [A receiver gave up messages that its spool had failed to sync](interfaces/bug-spool-that-fails-to-sync.md)
- [A receiver that was killed beside a hung disk kept its share of the frames](interfaces/bug-killed-receiver-keeps-its-share.md)
- [A receiver that was short of processor time spooled images seconds late](interfaces/bug-starved-receiver-spools-late.md)
- [A receiver that was told to stop first sent its whole spool](interfaces/bug-stop-waits-for-the-spool.md)
- [A retired run listed as empty, so `rclone sync` deleted the archive's copy](interfaces/bug-retired-run-lists-as-empty.md)
- [A retired series stopped the receiver for good](interfaces/bug-43-retired-series-wedges-receiver.md)
- [A series said `busy` for too long in a minority](interfaces/bug-series-says-busy-in-a-minority.md)
- [A series' replay said `unavailable` in a minority](interfaces/bug-replay-says-unavailable-in-a-minority.md)
- [A series that awaited its trigger was called incomplete](interfaces/bug-armed-series-is-given-up.md)
- [A series that was cut short by a kill got no verdict](interfaces/bug-42-no-verdict-after-a-kill.md)
- [A series with no `end` got no verdict if the next one was short](interfaces/bug-aborted-series-gets-no-verdict.md)
- [A spool disk that hung stopped a receiver](interfaces/bug-hung-spool-stops-a-receiver.md)
- [A stopping receiver called a series incomplete, and then completed it](interfaces/bug-stale-last-verdict.md)
- [A transaction of fsspec stored half a file](interfaces/bug-transaction-stores-half-a-file.md)
- [After one protocol error the receiver never connected again](interfaces/bug-40-receiver-never-reconnects.md)
- [An idle receiver read a series' `start` again and again](interfaces/bug-short-series-is-read-again.md)
- [Any local account could read the receiver's spool](interfaces/bug-35-spool-readable-by-any-user.md)
- [Behind a TLS proxy, boto3's uploads got 411](interfaces/bug-50-streamed-uploads.md)
- [Ctrl-C in `close()` lost the frames that it was handing back](interfaces/bug-47-ctrl-c-loses-failed-frames.md)
- [Files that had lost a part passed every check after `recover`](interfaces/bug-25-files-with-lost-parts.md)
- [Frames of a series waited for others](interfaces/bug-series-frames-wait-for-others.md)
- [NXmx files were wrong, and the export exited 0](interfaces/bug-nxmx-has-wrong-geometry.md)
- [No bug: `status` says `healthy` while a large file lacks a part](interfaces/bug-healthy-with-a-lost-part.md)
- [One bad file kept the whole spool shut](interfaces/bug-one-bad-file-shuts-the-spool.md)
- [One failed read set a spooled message aside](interfaces/bug-one-failed-read-of-the-spool.md)
- [One request with no key exhausted the S3 gateway's memory](interfaces/bug-30-form-exhausts-memory.md)
- [One unreadable manifest stopped a whole listing](interfaces/bug-unreadable-manifest-stops-a-listing.md)
- [Python exited with 0 and dropped a writer's frames in silence](interfaces/bug-46-exit-drops-frames.md)
- [Python's `download` replaced links and pipes, and opened private files](interfaces/bug-download-replaces-links-and-pipes.md)
- [Stream V1 images joined the wrong series, or none](interfaces/bug-stream-v1-joins-the-wrong-series.md)
- [The Rust client's defaults ended it on a unicast cluster](interfaces/bug-63-default-client-without-multicast.md)
- [The gateway answered 200 to writes that it did not carry out](interfaces/bug-44-s3-ignored-requests.md)
- [Two answers of the S3 gateway were not well-formed XML](interfaces/bug-s3-malformed-xml.md)
- [Valid form uploads got 400](interfaces/bug-49-form-refuses-binary-files.md)
- [While the log waited for servers, the client's error did not say so](interfaces/bug-errors-name-no-command.md)
- [With two threads on one Python writer, `flush()` returned with nothing stored](interfaces/bug-38-shared-flush-says-saved.md)
- [`follow` gave only part of a run, and saved cursors expired](interfaces/bug-follow-forgets.md)
- [`get` of a run stopped at `a` and `a/b`, and did not sync its folders](interfaces/bug-get-of-a-run.md)
- [`ls --missing --pattern` passed a run that lacked a whole series](interfaces/bug-pattern-hides-an-absent-series.md)
- [`ls --missing` passed a grid scan that lacked frames](interfaces/bug-36-gaps-in-a-grid.md)
- [`open_array` gave the frames of two series as one](interfaces/bug-45-array-mixes-two-series.md)
- [`put` of a changing file stored bytes that it never held](interfaces/bug-39-put-of-a-changing-file.md)
- [`put` of a folder panicked under limits that f7c1d65 had fitted](interfaces/bug-folder-jobs-exceed-ulimit.md)
- [`put` of a folder started over each time](interfaces/bug-51-folder-put-never-resumes.md)
- [`put` stored half a file whose writer paused](interfaces/bug-paused-writer.md)
- [`retire` listed parts that another file needed](interfaces/bug-37-retire-lists-a-shared-part.md)

## Laboratory

- [A server's pause voids a run with `disk.discard` (open)](laboratory/bug-a-pause-voids-a-discarding-run.md)
- [On tmpfs, `bench` can report the wrong peak of a server's memory](laboratory/bug-mapped-files-hide-a-peak.md)
- [Open: the checker demands writes that the cluster has reason to refuse](laboratory/bug-checker-demands-impossible-writes.md)
- [The `slow_disk` fault could outlast its end by a minute](laboratory/bug-slow-disk-fault-outlasts-heal.md)
- [The checker demanded a chunk of a server that had handed it on](laboratory/bug-checker-blames-a-former-holder.md)
- [The checker knew of no roll call](laboratory/bug-checker-knew-of-no-roll-call.md)
- [The checker missed that a drained copy had left and come back](laboratory/bug-checker-misses-a-move-and-back.md)
- [The outside check took `busy` on two full cores for a breach](laboratory/bug-busy-on-two-full-cores.md)
- [The simulated Eiger swallowed every second message](laboratory/bug-simulated-eiger-swallows-messages.md)
- [The simulator's read-back missed a chunk that a late read had seen](laboratory/bug-read-back-misses-a-late-read.md)
- [Two pinned seeds passed without their fixes](laboratory/bug-pinned-seeds-tested-nothing.md)

## Network

- [A brief MTU fault turned batching off until a restart](network/bug-batching-never-came-back.md)
- [A client whose machine got another address never wrote again](network/bug-65-client-gets-new-address.md)
- [A network device that was made anew never heard multicast again](network/bug-64-device-made-anew.md)
- [A server that started before its address existed was never started again](network/bug-53-address-late-at-boot.md)
- [A server whose address changed went on running, out of reach](network/bug-server-gets-new-address.md)
- [Without a route to the first server, clients failed](network/bug-first-servers-route.md)
- [`status` said `healthy` while no write or read could succeed](network/bug-healthy-behind-closed-ports.md)

## Placement

- [A server carried out a retirement before it saved the log's position](placement/bug-freed-before-the-position-is-saved.md)
- [A write that was told `over-quota` can land as the quota rises (open)](placement/bug-refused-write-lands-as-a-quota-rises.md)
- [`drain --wait` returned while a claim of the server could still commit](placement/bug-drain-ignores-pending-claims.md)
- [`status` said `healthy` for a server that had just been emptied](placement/bug-06-healthy-after-emptying.md)
- [A `put` that met a conflict ended after its timeout](placement/bug-late-conflict.md)
- [A holder whose disk hangs costs a few writes over 2 s (open)](placement/bug-hung-holder-costs-two-seconds.md)
- [A process whose session was replaced kept its successor's copies counted](placement/bug-13-replaced-process-counts-as-up.md)
- [A put was acknowledged with one living copy](placement/bug-01-dead-holders.md)
- [A server that was resumed from a snapshot of its memory went back unnoticed](placement/bug-resumed-server.md)
- [A server's key could take a holder's place with no copy](placement/bug-claim-displaces-a-holder.md)
- [After `recover`, a last copy was `unavailable` until the healer came to it](placement/bug-last-copies-wait-their-turn.md)
- [The checker expected a drained server to serve a chunk that it had given up](placement/bug-drained-chunk-that-was-retired.md)
- [The checker expected writes on servers that had filled beside a full rack](placement/bug-writes-wait-beside-a-full-rack.md)

## Recovery

- [A `recover` that was killed and repeated did not ask how many servers there are](recovery/bug-killed-recover-skips-the-count.md)
- [A disk that was mounted under a running server was overwritten](recovery/bug-04-late-mount.md)
- [A foreign server that lacked a disk called that disk's IDs free](recovery/bug-foreign-server-lacks-a-disk.md)
- [A full disk that had once crashed in a write could not register with a successor log](recovery/bug-full-disk-after-a-crash-holds-up-recover.md)
- [A refused folder that was full or read-only kept its server's other disks out](recovery/bug-bare-folder-stops-the-other-disks.md)
- [A report from a full disk could forget a committed copy, or undo a retirement](recovery/bug-report-from-a-full-disk-forgets-too-much.md)
- [A restored log went on taking IDs although a server had shown that it went back](recovery/bug-late-witnesses.md)
- [A retirement was undone, and later deleted new chunks](recovery/bug-24-retirement-undone.md)
- [A second `init` denied a chunk and changed it](recovery/bug-22-second-init-changes-a-chunk.md)
- [A series stalled in a new run during `recover`](recovery/bug-series-stalls-in-a-new-run.md)
- [A server's report counted although one of its disks was missing](recovery/bug-18-report-without-a-disk.md)
- [A successor could give a disk the incarnation that its sibling had given it](recovery/bug-sibling-repeats-an-incarnation.md)
- [A successor that was still shut acknowledged retries and retirements](recovery/bug-shut-successor-acknowledges.md)
- [A successor that was still shut confirmed placements](recovery/bug-shut-successor-confirms-placements.md)
- [A successor was open with one voter](recovery/bug-23-successor-with-one-voter.md)
- [A voter whose own disk was mounted late never started](recovery/bug-late-mount-of-the-voters-disk.md)
- [After `recover`, an ID that lost every copy can read as a rival's bytes](recovery/bug-recover-adopts-a-rival.md)
- [After `recover`, intact frames of a series were `not-found` and took other bytes](recovery/bug-recover-breaks-a-chain.md)
- [Chunks under a name that `recover` had freed were deleted](recovery/bug-20-freed-name-swallows-chunks.md)
- [During `recover`, a rival could beat a last copy whose disk is not mounted](recovery/bug-rival-beats-an-unmounted-disk.md)
- [During `recover`, lookups could keep new runs shut](recovery/bug-lookups-use-up-the-open-runs.md)
- [One completely full disk could keep a successor log shut](recovery/bug-full-disk-after-a-retirement-holds-up-recover.md)
- [One slow disk kept a successor from seating its voters](recovery/bug-slow-learner-holds-up-recover.md)
- [Open: `recover` is wrong if what it is told is wrong](recovery/bug-recover-takes-the-operators-word.md)
- [Open: a map that could not be saved is not saved again](recovery/bug-map-is-not-saved-again.md)
- [Open: a shut successor gives generations above those of a log that is still live](recovery/bug-shut-successors-generation.md)
- [Open: after a disk has failed, `recover` can name the wrong disk as not mounted](recovery/bug-recover-names-the-wrong-disk.md)
- [Two successors of one log both stayed live](recovery/bug-19-two-successors.md)
- [`drain --wait` called a server drained whose last copies the log did not know](recovery/bug-drained-before-its-report.md)
- [`init` was accepted beside a recovered cluster](recovery/bug-21-init-beside-a-recovered-cluster.md)
- [`recover --force` forgot a drain](recovery/bug-recover-forgets-a-drain.md)
- [`recover` chose a full server to found the log, or to be its second voter](recovery/bug-full-server-is-chosen-first.md)
- [`recover` denied the chunks of a server that was switched off](recovery/bug-17-recover-denies-an-absent-servers-chunks.md)
- [`recover` did not wait for servers that no answering server knew](recovery/bug-26-servers-that-nobody-knows.md)
- [`recover` failed once the map had about 2,000 names](recovery/bug-27-recover-with-many-names.md)
- [`recover` takes a run beyond its quota](recovery/bug-recover-passes-a-quota.md)
- [`recover` waited while fewer than four servers had room for a voter](recovery/bug-full-disks-leave-too-few-voters.md)
- [IDs that `recover` withholds count against a quota (open)](recovery/bug-withheld-ids-fill-a-quota.md)

## Security

- [A mistake in the gateway's file of access keys kept removed keys alive](security/bug-removed-access-key-lives-on.md)
- [A receipt counted for more than a majority, or than three true copies](security/bug-receipt-overrules-the-living.md)
- [A revoked admin's void orders still had effects](security/bug-void-orders-still-acted.md)
- [A revoked admin can still give orders through a server that missed the revocation (open)](security/bug-revoked-admin-at-a-cut-off-server.md)
- [After `recover`, readers put one receipt into the log many times](security/bug-repeated-proofs.md)
- [Another cluster at a founder's address turned `no-majority` into `denied`](security/bug-67-stranger-at-a-voters-address.md)
- [Any local account could read the chunks](security/bug-35-chunks-readable-by-any-user.md)
- [Any server's key could end a write as `conflict` or `retired`](security/bug-forged-conflict.md)
- [Any server's key could forge an acknowledgement](security/bug-forged-acknowledgement.md)
- [Bug 28: one unsigned map from any server replaced the log](security/bug-28-false-successor-map.md)
- [Bug 29: a server that never had a seat could pose as a voter](security/bug-29-seatless-server-unseats-voters.md)
- [Bug 31: lookups of IDs with many slashes stopped all writes](security/bug-31-deep-ids-stall-voters.md)
- [Bug 33: a second's burst from a writer wedged a server for minutes](security/bug-33-repeated-wrong-chunk.md)
- [Bug 34: a writer held all of a server's memory with one poll a second](security/bug-34-stalled-transfers-hold-memory.md)
- [Idle connections failed a disk until the next restart](security/bug-32-strangers-use-up-descriptors.md)
- [One server's key could give a reader false bytes](security/bug-false-record-for-a-reader.md)
- [What one server's key can do to a `recover`](security/bug-lies-to-a-successor.md)

## Storage

- [The probe for conditional writes missed uploads in parts](storage/bug-probe-misses-uploads-in-parts.md)
- [A bad sector in a hint stopped the store from opening](storage/bug-66-bad-sector-in-a-hint.md)
- [A chunk could stay on two disks of one server for good](storage/bug-68-duplicates-on-two-disks.md)
- [A disk that failed and then hung held up its server's reads for ever](storage/bug-failed-disk-that-then-hangs.md)
- [A disk that hung at the start kept the whole server down](storage/bug-62-hung-disk-stops-the-start.md)
- [A large disk that was being searched was taken for hung](storage/bug-18-large-disks-taken-for-hung.md)
- [A lost end of the journal and a second fault cost copies, some unnoticed](storage/bug-lost-journal-end-and-a-second-fault.md)
- [A mapping on tmpfs does not notice a new hole](storage/bug-mapping-misses-a-new-hole.md)
- [A missing segment file was not reported](storage/bug-12-missing-segment.md)
- [A new disk replayed every retirement before its server freed anything](storage/bug-new-disk-replays-retirements.md)
- [A retirement that was lost with the journal's end was never carried out](storage/bug-retirement-lost-with-the-journals-end.md)
- [A retry was acknowledged on pending copies that had rotted](storage/bug-14-rotten-pending-copies.md)
- [A server whose disk had failed was not fenced](storage/bug-11-failed-disk-never-fenced.md)
- [A zeroed end of the journal made the store delete intact copies](storage/bug-10-zeroed-end-after-compaction.md)
- [An archive's only copy could be replaced, hidden or forgotten](storage/bug-archives-lose-only-copies.md)
- [An empty chunk counted as a copy although its record was gone](storage/bug-empty-chunk-without-a-record.md)
- [Merging open segments could loop for ever](storage/bug-61-packing-never-ends.md)
- [One full disk stopped retirements and writes on a server's other disks](storage/bug-56-one-full-disk-stops-the-others.md)
- [One server's hung disk kept the other voters of its machine from starting](storage/bug-hung-disk-stops-its-neighbours.md)
- [Open: on slow disks, small writes wait behind very large chunks](storage/bug-large-chunks-take-every-write-lane.md)
- [Partly open: a disk with no journal page left freed no segment that runs share](storage/bug-full-disk-keeps-shared-segments.md)
- [Receipts for old copies used up the reserve of a full disk](storage/bug-receipts-use-a-full-disks-reserve.md)
- [Under steady writes no scrub ever ended](storage/bug-08-scrub-never-ends.md)
- [With no `disk_gb`, files and descriptors grew with a server's age](storage/bug-files-grow-with-age.md)
- [With only three servers, one whose fsyncs took 3 s stopped writes](storage/bug-slow-disk-among-three-servers.md)
- [With three servers, a write never ended if one disk took over 30 s for it](storage/bug-write-never-ends-on-a-very-slow-disk.md)
- [`discard` said `unavailable` just after a server's start, even to a key that may never use it](storage/bug-discard-just-after-a-start.md)
- [`failure-at-peak.toml` loses frames on a real disk, because the device slows](storage/bug-failure-at-peak-on-disk.md)
- [`status` overstated the room, and hid a dead disk](storage/bug-status-overstates-the-room.md)

## Transport

- [128 writers behind one uplink collapse (open)](transport/bug-collapse-with-128-writers.md)
- [A greedy newcomer made steady beamlines lose frames](transport/bug-newcomer-shuts-out-steady-beamlines.md)
- [A keeper that got nothing held its trio for five seconds](transport/bug-starved-keeper-holds-its-trio.md)
- [A keeper whose port crawled was never replaced](transport/bug-crawling-keeper-paces-its-group.md)
- [A read does not go back to a restarted holder while another hangs (open)](transport/bug-restarted-holder-is-not-asked-again.md)
- [A read over a slow link failed, with time to spare](transport/bug-read-over-a-slow-link.md)
- [A server that answered a survey late was flooded](transport/bug-late-answer-to-a-survey-floods-a-port.md)
- [A small read stayed with a frozen holder for 6 s](transport/bug-small-read-stays-with-a-frozen-holder.md)
- [A small read waited 5 s behind large ones, and ended as `busy`](transport/bug-small-reads-wait-behind-large-ones.md)
- [A writer that was paused in a transfer then trickled for seconds](transport/bug-unconfirmed-repairs-after-a-pause.md)
- [A writer took its own stalls for a queue at the voters, and lost frames](transport/bug-writer-holds-back-for-its-own-stalls.md)
- [An old stamp passed for a queue](transport/bug-old-stamp-passes-for-a-queue.md)
- [An overloaded reader was told `unavailable`](transport/bug-overloaded-reader-is-told-unavailable.md)
- [Behind full uplinks, sound ports passed for crawling ones](transport/bug-widening-behind-full-uplinks.md)
- [Behind uplinks of 200 Mb/s, goodput is below unicast's](transport/bug-narrow-uplinks-fall-below-unicast.md)
- [Bug 71: one slow receiver stalled writes for up to 17 s](transport/bug-71-slow-receiver-throttles-its-half.md)
- [Bug 72: one dead server of eight took goodput to 43% of unicast's](transport/bug-72-dead-server-halves-goodput.md)
- [Bug 73: behind shallow buffers, repairs take goodput below unicast's](transport/bug-73-congestion-collapse-shallow-buffers.md)
- [Bug 78: random loss passes for overflow](transport/bug-78-random-loss-passes-for-overflow.md)
- [Bug 79: after 36 idle minutes a writer flooded its own slow link](transport/bug-79-stale-stamp.md)
- [Bug 80: clock drift passed for a queue](transport/bug-80-clock-drift-passes-for-a-queue.md)
- [Bug 81: the cluster said that it was full while two servers were 90% empty](transport/bug-81-room-left-unused.md)
- [Dozens of writers on a lossy path waited for seconds](transport/bug-many-writers-on-a-lossy-path.md)
- [Fast servers with idle cores kept spares that overflowed their sockets](transport/bug-spares-overflow-fast-sockets.md)
- [Goodput collapses behind a full uplink that gives control packets no priority (open)](transport/bug-collapse-without-priority.md)
- [Group addresses could run out of the multicast range](transport/bug-69-group-addresses.md)
- [Hedged reads filled the reader's link](transport/bug-hedged-reads-fill-the-link.md)
- [Links that crawled for a moment passed for deafness, and cost 8 s of unicast](transport/bug-crawling-links-pass-for-deafness.md)
- [Multicast falls behind unicast on a path that loses only data (open)](transport/bug-multicast-on-a-path-that-loses-data.md)
- [No read succeeded if handshakes took over 1.5 s](transport/bug-60-slow-handshakes.md)
- [No write finishes behind a full uplink whose queue counts packets (open)](transport/bug-queue-that-counts-packets.md)
- [On a few heavy seeds a writer waits for seconds (open)](transport/bug-slow-writers-on-heavy-seeds.md)
- [One chunk that no server would take cost every frame in its batch](transport/bug-one-chunk-fails-its-batch.md)
- [One false finding of deafness made a writer flood its crawling link](transport/bug-false-deafness-floods-a-crawling-link.md)
- [One lost probe passed for a dead server](transport/bug-lost-probe-passes-for-a-dead-server.md)
- [One writer's slow link put off the repairs of the others](transport/bug-anothers-queue-delays-repairs.md)
- [Overload ended writes with `unavailable`](transport/bug-70-overload-says-unavailable.md)
- [Overloaded holders are sent their chunks again (partly open)](transport/bug-slow-holders-are-sent-chunks-again.md)
- [Ports share a full uplink unequally (partly open)](transport/bug-ports-share-an-uplink-unequally.md)
- [Ports starved behind an uplink, and writers herded after stalls](transport/bug-ports-starve-and-writers-herd.md)
- [Repeated offers filled a slow listener's link](transport/bug-repeats-fill-a-slow-listeners-link.md)
- [Sending more while behind slows a small machine, which then loses frames](transport/bug-sending-more-slows-a-small-machine.md)
- [Servers that heard offers but no data were not routed around](transport/bug-75-deaf-to-data.md)
- [Under storm control, a writer flooded its link with repairs](transport/bug-throttled-multicast.md)
- [With dozens of writers, an overload fed itself for half a minute](transport/bug-questions-crowd-out-writes.md)
- [With multicast lost, writers did not stay with unicast](transport/bug-74-multicast-lost.md)
- [With one server dead, a writer with no rate bound lost half of its goodput](transport/bug-unbounded-writer-floods-its-link.md)
- [`status` said `healthy` while multicast or large packets were lost](transport/bug-healthy-without-multicast.md)
