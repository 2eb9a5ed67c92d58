# Bugs

One file for each: how it showed, its cause, and its fix. Those found before commit fcecef5 [share one](bugs-found.md). The open ones are listed in [the known issues](../../docs/reference/known-issues.md), or [here](rare.md) if they are rare.

## Archive

- [After a drain, a client of 0.3.0 cannot archive to a new place (open)](archive/bug-old-client-cannot-archive-after-a-drain.md)
- [`tier` sealed a proposal under its receiver](archive/bug-tier-seals-a-live-proposal.md)
- [`archive` sealed a run before it had tried its place](archive/bug-archive-seals-before-it-tries-its-place.md)
- [`evict` freed a run that its bucket would delete](archive/bug-evict-frees-a-run-that-its-bucket-will-delete.md)
- [A slow or restarting archive failed its reads](archive/bug-slow-archive-fails-its-reads.md)
- [`archive` failed with Object Lock, and with a self-signed certificate](archive/bug-archive-refuses-ordinary-buckets.md)
- [A bucket over plain HTTP needed certificates](archive/bug-plain-http-bucket-needs-certificates.md)
- [A bucket that throttled was called unavailable](archive/bug-throttled-bucket-says-unavailable.md)
- [A bucket's renewed keys were never read](archive/bug-renewed-bucket-keys-are-never-read.md)
- [A damaged upload replaced the only copy](archive/bug-damaged-upload-replaces-the-only-copy.md)
- [A follower skipped an evicted run at a second `recover`](archive/bug-follower-skips-an-evicted-run-at-a-second-recover.md)
- [A group ended without an evicted run's chunks](archive/bug-group-ends-without-an-evicted-runs-chunks.md)
- [A hung archive stopped every rule of `tier`](archive/bug-hung-archive-stops-every-rule-of-tier.md)
- [A hung archive stopped reads of the others](archive/bug-hung-archive-stops-reads-of-other-archives.md)
- [A killed `archive` filled its disk](archive/bug-killed-archive-fills-its-disk.md)
- [A new archive hid chunks that `recover` had lost](archive/bug-new-archive-hides-chunks-that-recover-lost.md)
- [A pack that returns after its run was archived cannot enter the archive](archive/bug-returned-pack-and-archives.md)
- [A retired file without its parts stopped `archived unpack`](archive/bug-half-dropped-retired-file-stops-unpack.md)
- [A second `archive` dropped a retired inner run](archive/bug-second-archive-drops-a-retired-inner-run.md)
- [A second `recover` evicted new chunks](archive/bug-second-recover-evicts-new-chunks.md)
- [After `recover`, an eviction leaves unexplained copies on a server that was killed](archive/bug-eviction-after-recover-leaves-unexplained-copies.md)
- [After `recover`, batches of `follow` never pass an evicted run (partly open)](archive/bug-batches-never-pass-an-evicted-run.md)
- [An archive still went beneath a mount that had served](archive/bug-archive-still-goes-beneath-a-mount-that-has-served.md)
- [An archive that was out of reach kept unrelated parts from being retired](archive/bug-dead-archive-keeps-parts-from-being-retired.md)
- [An archive was made beneath a missing mount](archive/bug-archive-beneath-a-missing-mount.md)
- [An archive was open to every account](archive/bug-archive-is-open-to-every-account.md)
- [An evicted run's only copy could rot unnoticed](archive/bug-rotten-archive-goes-unnoticed.md)
- [An eviction changed the answers about inner runs](archive/bug-eviction-changes-answers-about-inner-runs.md)
- [An eviction deals a finished series again](archive/bug-eviction-deals-a-finished-series-again.md)
- [An eviction deleted a late server's last copies](archive/bug-eviction-deletes-a-late-servers-last-copies.md)
- [An open series denied frames that an eviction had brought back](archive/bug-open-series-denies-frames-that-evict-brought-back.md)
- [An overtaken `archive` took over an evicted run](archive/bug-overtaken-archive-takes-over-an-evicted-run.md)
- [Archiving again after new keys hid only copies](archive/bug-archiving-again-after-new-keys-hides-only-copies.md)
- [Evicting a run from before an upgrade emptied its feed](archive/bug-evicting-an-upgraded-run-empties-its-feed.md)
- [Followers missed the chunks that an eviction brought back](archive/bug-followers-miss-chunks-restored-by-evict.md)
- [Moving an outer run stranded its evicted runs](archive/bug-moving-an-outer-run-strands-its-evicted-runs.md)
- [Small ranges of an evicted run took gigabytes](archive/bug-s3-small-ranges-of-an-evicted-run-exhaust-memory.md)
- [`archive` hid another cluster's archive](archive/bug-archive-hides-another-clusters-archive.md)
- [`archive` needed hard links](archive/bug-archive-needs-hard-links.md)
- [`archive` took a symbolic link for a copy](archive/bug-archive-takes-a-link-for-a-copy.md)
- [`archive` waited for ever for a place that hung](archive/bug-archive-waits-for-ever.md)
- [`archived get` wrote part of a file](archive/bug-archived-get-writes-part-of-a-file.md)
- [`archived unpack` left empty files after a power cut](archive/bug-unpack-leaves-empty-files-after-a-power-cut.md)
- [`archived verify` failed on a read-only image](archive/bug-verify-fails-on-a-read-only-image.md)
- [`evict` freed a run whose archive failed `archived verify`](archive/bug-evict-frees-a-run-whose-archive-fails-verify.md)
- [`evict` passed a run that had lost one chunk and gained another](archive/bug-evict-passes-a-run-that-lost-and-gained.md)
- [`evict` trusted a file system that had aborted](archive/bug-evict-trusts-an-aborted-file-system.md)
- [`evict` verified the page cache](archive/bug-evict-verifies-the-page-cache.md)
- [`runs` gave an inner run its outer run's name](archive/bug-runs-gives-an-inner-run-its-outer-runs-name.md)
- [`tier` evicted fresh runs after an upgrade](archive/bug-tier-evicts-fresh-runs-after-an-upgrade.md)
- [`tier` never freed the runs of a dead archive](archive/bug-tier-never-frees-runs-of-a-dead-archive.md)
- [`tier` sealed a run during an outage](archive/bug-tier-seals-a-run-during-an-outage.md)
- [`tier` sealed a series that waited for its quota](archive/bug-tier-seals-a-series-that-waits-for-its-quota.md)
- [An archive with a linked folder took no more runs](archive/bug-linked-folder-in-an-archive-is-refused.md)
- [A small write under a full quota had `tier` seal a waiting series](archive/bug-small-write-has-tier-seal-a-waiting-series.md)
- [`tier` never freed a full quota](archive/bug-tier-never-frees-a-full-quota.md)
- [A cursor within an archive skipped chunks](archive/bug-archive-cursor-skips-chunks.md)
- [An archive went beneath a missing mount whose runs were retired](archive/bug-archive-goes-beneath-a-mount-whose-runs-are-retired.md)
- [An archive went through a link beneath a missing mount](archive/bug-archive-goes-through-a-link-beneath-a-missing-mount.md)
- [An unreadable file stopped `archived unpack`](archive/bug-unpack-stops-at-an-unreadable-file.md)
- [`archive` died of SIGSEGV as it ended](archive/bug-archive-crashes-as-it-ends.md)
- [An archive went beneath a missing mount that had never served](archive/bug-archive-goes-beneath-a-mount-that-never-served.md)
- [A lost inner archive wedged its outer run](archive/bug-dead-inner-archive-wedges-its-outer-run.md)
- [An outer run was not archived around a moved inner folder](archive/bug-outer-archive-refuses-a-moved-inner-folder.md)
- [Archiving a rewritten run mixed two series](archive/bug-returned-archive-mixes-two-series.md)
- [`runs` counted a run that was retired within an evicted one](archive/bug-runs-counts-a-run-retired-within-an-evicted-one.md)
- [`runs` failed on a host that could not read one archive](archive/bug-runs-failed-without-an-archive.md)
- [`tier` never archived a run with an aborted series](archive/bug-tier-never-archives-an-aborted-series.md)
- [A returned archive gave an empty file its former bytes](archive/bug-returned-archive-replaces-an-empty-file.md)
- [A damaged file took an intact one with it](archive/bug-damaged-file-takes-an-intact-one-with-it.md)
- [A follower of a damaged archive never ended](archive/bug-follower-of-a-damaged-archive-never-ends.md)
- [A hold or a commit that came after `tier`'s last look did not stop its seal](archive/bug-late-hold-does-not-stop-a-seal.md)
- [A move left a retired run's own archive behind](archive/bug-move-leaves-a-retired-runs-archive-behind.md)
- [A move made its mark beneath a mount that had just gone](archive/bug-move-marks-a-folder-beneath-a-mount-that-has-gone.md)
- [A restart of all voters forgot the hold of a paused client](archive/bug-restart-forgets-the-hold-of-a-paused-client.md)
- [A rotten file at a second place was taken for a stranger's](archive/bug-second-place-is-never-mended.md)
- [A second place could not stand in for the first](archive/bug-second-place-cannot-take-over.md)
- [A slow, sound folder still failed its reads](archive/bug-slow-folder-still-fails-its-reads.md)
- [A stray folder beneath a missing mount turned its guard off](archive/bug-inner-mount-that-drops-disarms-the-guard.md)
- [A wrong clock had `tier` seal a run that was being written](archive/bug-tier-seals-a-live-run-by-a-wrong-clock.md)
- [Holds reached runs that nobody used](archive/bug-holds-reach-runs-that-nobody-uses.md)
- [Two names of one bucket passed for two places](archive/bug-two-places-are-one-bucket.md)
- [`archive` could not mend a file that gave EIO](archive/bug-archive-cannot-mend-an-unreadable-file.md)
- [`archive` dropped an inner run that was retired while it ran](archive/bug-mend-drops-a-run-retired-meanwhile.md)
- [`evict` took a subvolume of a btrfs root for another disk](archive/bug-evict-takes-a-btrfs-root-for-another-disk.md)
- [`retire` said that it would delete no chunk of evicted scans](archive/bug-retire-says-that-it-deletes-no-chunk.md)
- [`status` forgot a damaged archive when the voters restarted](archive/bug-restart-forgets-a-damaged-archive.md)
- [`tier` archived nothing for up to 48 s after a voter's failure](archive/bug-tier-waits-for-voters-that-are-away.md)
- [`tier` evicted a run to a scratch copy](archive/bug-tier-evicts-to-a-place-that-its-rule-does-not-name.md)
- [`tier` forgot a place that had failed](archive/bug-tier-forgets-a-place-that-failed.md)
- [`tier` gave a new run to a later rule](archive/bug-tier-gives-a-new-run-to-a-later-rule.md)
- [`tier` sealed a folder while `put` was storing it](archive/bug-tier-seals-a-folder-under-put.md)
- [`tier` sealed a run under a multipart upload](archive/bug-tier-seals-a-run-under-a-multipart-upload.md)
- [`tier` sealed a series that was armed before its receiver started](archive/bug-tier-seals-a-series-armed-before-its-receiver.md)
- [`tier` sealed a series while `series put` gathered its pipe](archive/bug-tier-seals-a-series-under-series-put.md)
- [`tier` sealed the runs that a full cluster had stopped, as soon as room returned](archive/bug-tier-seals-a-waiting-run-when-room-returns.md)
- [`unpack` stopped at a damaged page of the index](archive/bug-unpack-stops-at-a-damaged-index-page.md)
- [A `tier` that restarted often never sealed a run at a new place](archive/bug-restarted-tier-never-seals-at-a-new-place.md)
- [A mend wrote beneath the mount point of a second place](archive/bug-mend-writes-beneath-a-second-places-mount.md)
- [The scrub archived a live, held run](archive/bug-scrubber-archives-a-live-held-run.md)
- [`tier` freed nothing if it started on a full cluster](archive/bug-tier-started-on-a-full-cluster-frees-nothing.md)

## Consensus

- [A corrupt inode left a voter silent](consensus/bug-corrupt-inode-leaves-a-voter-silent.md)
- [A cut that comes while the voters are slow can be called `busy` for 1.7 s (open, no fix keeps both promises)](consensus/bug-busy-in-a-slow-minority.md)
- [A deposed leader took a sound follower for one of another history](consensus/bug-sound-follower-taken-for-diverged.md)
- [A drain beside three dead voters stopped the log](consensus/bug-drain-beside-three-dead-voters-stops-the-log.md)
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
- [A second leader whose port drops large packets stalled writes for 10 s](consensus/bug-second-choked-leader-stalls-ten-seconds.md)
- [A voter that met a shortage of descriptors at its start never ran](consensus/bug-voter-without-descriptors.md)
- [A voter that missed half a minute of log had to copy the whole table](consensus/bug-54-returned-voter-stalls-the-majority.md)
- [A voter that was only cut off lost its seat, with no successor](consensus/bug-cut-off-voter-loses-its-seat.md)
- [A voter that went back without starting lost commits](consensus/bug-resumed-voter.md)
- [A voter whose disk hung kept its readers](consensus/bug-hung-voter-keeps-its-readers.md)
- [A voter with a bad sector in its table was never replaced](consensus/bug-58-voter-table-bad-sector.md)
- [After a `chown`, a voter's folder passes for a copy](consensus/bug-chown-passes-for-a-copy.md)
- [After a power cut, voters waited 3.5 s for a wiped one](consensus/bug-slow-restart-beside-a-wiped-voter.md)
- [After a restore, a voter that got its own folder back denied chunks](consensus/bug-two-leaders-after-a-restore.md)
- [After a wrong `--trust-disk`, the voters that returned reopened the log](consensus/bug-two-leaders-after-wrong-trust.md)
- [An old folder with a former seat stayed silent](consensus/bug-old-folder-with-a-former-seat-stays-silent.md)
- [Another container's server makes a restart pass for a reboot](consensus/bug-other-containers-server-voids-a-restart.md)
- [Bug 76: a majority behind slow links was called `no-majority`](consensus/bug-76-no-majority-behind-slow-voters.md)
- [Bug 77: a cluster that was short of processor time said `no-majority` and `unavailable`, and collapsed](consensus/bug-77-starved-host-says-no-majority.md)
- [Claims used up the log's reserve before the leader rationed it](consensus/bug-claims-outrun-the-rationing.md)
- [Drained servers that are gone hold up a roll call](consensus/bug-drained-servers-hold-up-a-roll-call.md)
- [Equally starved voters handed the lead over](consensus/bug-starved-voters-hand-over.md)
- [Former voters that are restored from a backup open a second log](consensus/bug-restored-former-voters-revive-the-old-log.md)
- [Founders with different cluster files kept different tables](consensus/bug-founders-with-different-files-diverge.md)
- [Healing stopped while the voters were full](consensus/bug-09-no-healing-while-voters-full.md)
- [Nothing noticed that the log had gone back](consensus/bug-03-the-log-went-back.md)
- [Old voters expired a chunk that had been read](consensus/bug-old-voters-expire-a-read-chunk.md)
- [One bad row in one voter's table stopped all writes after a power cut](consensus/bug-bad-row-stops-a-restart.md)
- [One old disk lost an entry that was committed together with a promotion](consensus/bug-05-old-disk-at-a-promotion.md)
- [Open: after a power cut, voters of two histories elect nobody](consensus/bug-two-histories-elect-nobody.md)
- [Retirements stopped voters whose disks were full](consensus/bug-retirements-stop-full-voters.md)
- [The backlog of an outage went to the voters' machines, and cleared slowly](consensus/bug-backlog-starves-the-voters.md)
- [Three of five voters ran, and no write was taken](consensus/bug-15-restart-with-two-dead-voters.md)
- [Two old voter disks made the log forget chunks](consensus/bug-02-two-old-voter-disks.md)
- [Two voters were a majority while the fourth was given a new seat](consensus/bug-reseating-leaves-two-a-majority.md)
- [A newcomer's death stopped a log that had three of its five voters](consensus/bug-promotion-beside-lost-voters.md)
- [`recover` passed over a voter's folder that lacked one file](consensus/bug-lost-seat-hides-the-log.md)
- [Voters of two histories passed for a majority, and `status` said `busy` for good](consensus/bug-diverged-voters-pass-for-a-majority.md)
- [Voters that all missed a file were never replaced](consensus/bug-damaged-voters-are-never-replaced-if-all-are.md)
- [Voters that returned to three resumed ones denied chunks](consensus/bug-return-to-three-resumed-voters.md)
- [With a low limit on open files, the stores took the voter's descriptors](consensus/bug-stores-take-the-voters-descriptors.md)
- [With a rack off, one dead disk stops all writes](consensus/bug-copysets-need-every-voters-store.md)
- [With no leader, running servers were called down, and too many voters were blamed](consensus/bug-untrue-words-with-no-leader.md)
- [Writes said `no-majority` while restarted voters listened](consensus/bug-listening-voters-say-no-majority.md)
- [`scrub` passes voters that cannot restart](consensus/bug-scrub-passes-voters-that-cannot-restart.md)
- [`status` says `healthy` of three voters that are all needed](consensus/bug-healthy-though-all-three-voters-are-needed.md)
- [A `chown` made a restart pass for a power cut](consensus/bug-chown-makes-a-restart-pass-for-a-power-cut.md)
- [A log that nobody read hung the mount and elections](consensus/bug-stalled-log-hangs-the-mount-and-elections.md)
- [Going back after a failed `upgrade finish` stopped the log](consensus/bug-going-back-after-a-failed-finish.md)
- [`upgrade finish` exited 0 with the old version active](consensus/bug-finish-succeeds-in-the-old-version.md)
- [`upgrade finish` waited for a server that was gone and drained](consensus/bug-finish-waits-for-a-drained-server.md)

## Interfaces

- [`get` into a drop box failed after it had saved the file](interfaces/bug-get-into-a-drop-box-fails-after-writing.md)
- [`get -r` copied like-named files one by one](interfaces/bug-get-copies-like-named-files-one-by-one.md)
- [A Rust follower of new chunks misses some if its first call is cancelled](interfaces/bug-cancelled-follower-of-new-chunks-misses-some.md)
- [A bucket in the host's name bound the wrong ID](interfaces/bug-s3-bucket-in-the-hosts-name.md)
- [A buffered writer in a minority handed its frames back as `busy`](interfaces/bug-last-try-says-busy.md)
- [A call outlived its timeout while it waited for its turn](interfaces/bug-59-call-outlives-its-timeout.md)
- [A clean stop in mid-series lost images](interfaces/bug-stopped-receiver-loses-images.md)
- [A client's cache hid a writer on the file server](interfaces/bug-cache-hides-a-remote-writer.md)
- [A closed pipe made a failed `get -r` exit 0](interfaces/bug-closed-pipe-makes-a-failed-get-exit-0.md)
- [A comment became an access key with an admin's rights](interfaces/bug-s3-comment-becomes-an-access-key.md)
- [A download to a scratch file's descriptor appended](interfaces/bug-download-to-a-descriptor-appends.md)
- [A file that had lost its part list could not be retired](interfaces/bug-file-with-no-part-list-stays.md)
- [A file that was being written through a mapping got no wait](interfaces/bug-mapped-writer-gets-no-wait.md)
- [A file was called stored although a part had been retired during its upload](interfaces/bug-part-retired-during-its-upload.md)
- [A follower drops good frames beside a malformed pack](interfaces/bug-follower-drops-good-frames-beside-a-malformed-pack.md)
- [A form's file was stored under the name `${filename}`](interfaces/bug-48-form-ignores-filename.md)
- [A gateway with no free descriptor drops all its access keys](interfaces/bug-s3-drops-all-keys-at-its-descriptor-limit.md)
- [A group of followers passed over frames, or could not be joined](interfaces/bug-groups-pass-over-frames.md)
- [A group's last worker did not wait for a late frame](interfaces/bug-worker-ends-without-waiting-for-a-late-frame.md)
- [A hangup killed a receiver, and its unit left it down](interfaces/bug-hangup-kills-a-receiver.md)
- [A killed receiver lost the images of its last second](interfaces/bug-41-unspooled-images.md)
- [A large file was acknowledged with holders that had long been dead](interfaces/bug-large-file-acknowledged-with-long-dead-holders.md)
- [A late frame's writer must read the rest of its block](interfaces/bug-late-frame-must-read-its-whole-block.md)
- [A late mount hid spooled images](interfaces/bug-late-mount-hides-spooled-images.md)
- [A limited key was not shown all its runs, quotas and groups](interfaces/bug-limited-keys-miss-their-own.md)
- [A line with no secret got the gateway's own rights](interfaces/bug-s3-line-without-a-secret-gets-all-rights.md)
- [A listed read hung beside a read-ahead](interfaces/bug-listed-read-hangs-beside-a-read-ahead.md)
- [A log that hung stopped a receiver](interfaces/bug-hung-log-stops-a-receiver.md)
- [A malformed pack kept a group from ending](interfaces/bug-malformed-pack-keeps-a-group-from-ending.md)
- [A minority cannot read evicted runs, or many frames of a series (open)](interfaces/bug-minority-serves-only-plain-chunks.md)
- [A power cut just after `configure` loses the servers' files and keys](interfaces/bug-early-power-cut-loses-the-servers-files.md)
- [A power cut lost seconds of the spool](interfaces/bug-power-cut-loses-seconds-of-the-spool.md)
- [A presigned form could last for ten years](interfaces/bug-s3-form-outlasts-seven-days.md)
- [A receiver gave up messages that its spool had failed to sync](interfaces/bug-spool-that-fails-to-sync.md)
- [A receiver missed the pauses of a detector with no ping](interfaces/bug-older-zeromq-keeps-a-receiver-reading.md)
- [A receiver reads on past its `--series`](interfaces/bug-receiver-reads-on-past-its-last-series.md)
- [A receiver stayed down if its address came late](interfaces/bug-receiver-stays-down-after-a-late-address.md)
- [A receiver that was dealt no message never ended](interfaces/bug-idle-receiver-never-ends.md)
- [A receiver that is stopping takes a cut link for a pause](interfaces/bug-stop-takes-a-cut-link-for-a-pause.md)
- [A receiver that was killed beside a hung disk kept its share of the frames](interfaces/bug-killed-receiver-keeps-its-share.md)
- [A receiver that was short of processor time spooled images seconds late](interfaces/bug-starved-receiver-spools-late.md)
- [A receiver that was told to stop first sent its whole spool](interfaces/bug-stop-waits-for-the-spool.md)
- [A receiver took another detector's spool](interfaces/bug-receiver-takes-another-detectors-spool.md)
- [A receiver with a new run called a whole series incomplete](interfaces/bug-new-run-calls-a-whole-series-incomplete.md)
- [A receiver with a new run mixed two series, and left no mark](interfaces/bug-new-run-mixes-two-series-unmarked.md)
- [A receiver's clean restart can split a series, or leave it with no verdict](interfaces/bug-clean-restart-spoils-a-verdict.md)
- [A removed access key outlived an unreadable file](interfaces/bug-s3-removed-key-outlives-an-unreadable-file.md)
- [A replay used up a quota](interfaces/bug-replay-uses-up-the-quota.md)
- [A retired file was a folder on a mount](interfaces/bug-retired-file-is-a-folder-on-a-mount.md)
- [A retired run listed as empty, so `rclone sync` deleted the archive's copy](interfaces/bug-retired-run-lists-as-empty.md)
- [A retired series stopped the receiver for good](interfaces/bug-43-retired-series-wedges-receiver.md)
- [A retirement made the listing of a live run say `retired`](interfaces/bug-retire-makes-a-wider-listing-say-retired.md)
- [A sealed series lent its verdict to a new one of the same name](interfaces/bug-sealed-series-takes-a-new-ones-verdict.md)
- [A sealed series refused retries of stored frames](interfaces/bug-sealed-series-refuses-retries.md)
- [A second lost series raised no alert](interfaces/bug-second-lost-series-raises-no-alert.md)
- [A sender's heartbeats keep a receiver from stopping](interfaces/bug-heartbeats-keep-a-receiver-from-stopping.md)
- [A series said `busy` for too long in a minority](interfaces/bug-series-says-busy-in-a-minority.md)
- [A series that awaited its trigger was called incomplete](interfaces/bug-armed-series-is-given-up.md)
- [A series that was copied through S3 denied its large frames](interfaces/bug-s3-copy-of-a-series-loses-large-frames.md)
- [A series that was cut short by a kill got no verdict](interfaces/bug-42-no-verdict-after-a-kill.md)
- [A series that was sealed midway got no verdict](interfaces/bug-series-sealed-midway-gets-no-verdict.md)
- [A series was called complete before its spooled messages were read](interfaces/bug-series-is-judged-before-its-spooled-messages.md)
- [A series with no `end` got no verdict if the next one was short](interfaces/bug-aborted-series-gets-no-verdict.md)
- [A series' metadata loses integers of over 64 bits](interfaces/bug-metadata-loses-large-integers.md)
- [A series' pack waits for room although its frames would fit (open)](interfaces/bug-pack-waits-for-room-that-frames-have.md)
- [A series' replay said `unavailable` in a minority](interfaces/bug-replay-says-unavailable-in-a-minority.md)
- [A shared writer's `flush` succeeded for frames that had failed](interfaces/bug-shared-writers-flush-says-ok-for-lost-frames.md)
- [A short pause of the servers fails a series' frames](interfaces/bug-short-pause-fails-a-series-frames.md)
- [A short series that stayed in the spool raised no alert](interfaces/bug-short-series-in-the-spool-raises-no-alert.md)
- [A short series that was evicted made every later receiver exit 4](interfaces/bug-evicted-series-fails-every-later-receiver.md)
- [A spool disk that hung stopped a receiver](interfaces/bug-hung-spool-stops-a-receiver.md)
- [A spool that was slow to open split a Stream V1 series](interfaces/bug-slow-spool-splits-a-v1-series.md)
- [A stalled receiver left a slow stream with messages queued](interfaces/bug-stalled-receiver-leaves-a-slow-stream-at-once.md)
- [A step of the clock kept the receiver from its detector](interfaces/bug-clock-step-keeps-a-receiver-from-its-detector.md)
- [A stop beside a full spool lost all that was in memory](interfaces/bug-stop-beside-a-full-spool-loses-memory.md)
- [A stop between two series dropped the second](interfaces/bug-stop-between-series-drops-the-next.md)
- [A stopped worker fed its command a part of a frame](interfaces/bug-stopped-worker-feeds-its-command-part-of-a-frame.md)
- [A stopping receiver called a series incomplete, and then completed it](interfaces/bug-stale-last-verdict.md)
- [A stored file was refused by a seal or a quota](interfaces/bug-stored-file-is-refused-by-a-seal-or-quota.md)
- [A stray message split the next Stream V1 series](interfaces/bug-stray-message-splits-the-next-v1-series.md)
- [A transaction of fsspec stored half a file](interfaces/bug-transaction-stores-half-a-file.md)
- [A worker is dealt `series.end` as if it were a frame](interfaces/bug-worker-is-dealt-a-series-end.md)
- [A worker is told that it was taken for dead when its run becomes a series](interfaces/bug-worker-is-told-it-was-dead-when-a-series-begins.md)
- [A worker that was polled once a second never ended](interfaces/bug-polled-worker-never-ends.md)
- [A worker's `patience` did not protect its own frames](interfaces/bug-workers-patience-is-not-its-own.md)
- [A worker's `poll` outlasts its timeout](interfaces/bug-worker-poll-outlasts-its-timeout.md)
- [After a cut, a series' follower withholds frames until the detector stops](interfaces/bug-live-follower-never-rereads-a-failed-block.md)
- [After one protocol error the receiver never connected again](interfaces/bug-40-receiver-never-reconnects.md)
- [An aborted upload took its key](interfaces/bug-s3-aborted-upload-takes-its-key.md)
- [An answer within an image kept a receiver from stopping](interfaces/bug-pong-within-an-image-keeps-a-receiver.md)
- [An idle receiver read a series' `start` again and again](interfaces/bug-short-series-is-read-again.md)
- [An outage ended a series' followers early](interfaces/bug-outage-ends-series-followers-early.md)
- [An overloaded series' writer stopped acknowledging](interfaces/bug-overloaded-series-writer-collapses.md)
- [An s3fs-fuse mount showed a folder as an empty file](interfaces/bug-s3-mount-shows-a-folder-as-an-empty-file.md)
- [An upload got `QuotaExceeded` and was stored](interfaces/bug-s3-stores-an-upload-that-it-refuses.md)
- [An upload that got 412 changed an object's parts](interfaces/bug-s3-refused-upload-changes-an-objects-parts.md)
- [An upload with no metadata erased that of a rival](interfaces/bug-s3-plain-upload-erases-a-rivals-metadata.md)
- [Any local account could read the receiver's spool](interfaces/bug-35-spool-readable-by-any-user.md)
- [Behind a TLS proxy, boto3's uploads got 411](interfaces/bug-50-streamed-uploads.md)
- [Ctrl-C during `get` leaves half-written hidden files](interfaces/bug-ctrl-c-leaves-half-files-in-the-folder.md)
- [Ctrl-C in `close()` lost the frames that it was handing back](interfaces/bug-47-ctrl-c-loses-failed-frames.md)
- [Files that had lost a part passed every check after `recover`](interfaces/bug-25-files-with-lost-parts.md)
- [Frames of a series waited for others](interfaces/bug-series-frames-wait-for-others.md)
- [Frames that were told `over-quota` were stored](interfaces/bug-refused-frames-are-stored.md)
- [In a minority, a GET of a plain object's first part gets 503](interfaces/bug-s3-part-read-fails-in-a-minority.md)
- [Messages of an evicted series stopped the receiver](interfaces/bug-evicted-series-wedges-receiver.md)
- [Metadata changed after its acknowledgement](interfaces/bug-s3-metadata-changes-after-its-acknowledgement.md)
- [Metadata that could not be read counted as none](interfaces/bug-s3-hides-metadata-it-cannot-read.md)
- [NXmx files were wrong, and the export exited 0](interfaces/bug-nxmx-has-wrong-geometry.md)
- [No alert pages while the log waits for an operator](interfaces/bug-nothing-pages-while-the-log-refuses-writes.md)
- [`status` said `healthy` while a large file lacked a part](interfaces/bug-healthy-with-a-lost-part.md)
- [One bad file kept the whole spool shut](interfaces/bug-one-bad-file-shuts-the-spool.md)
- [One dead server of three ended a series' followers early](interfaces/bug-one-dead-server-ends-series-followers-early.md)
- [One failed read set a spooled message aside](interfaces/bug-one-failed-read-of-the-spool.md)
- [One proposal's images were stored within the next](interfaces/bug-late-images-go-to-another-proposal.md)
- [One request with no key exhausted the S3 gateway's memory](interfaces/bug-30-form-exhausts-memory.md)
- [One unreadable manifest stopped a whole listing](interfaces/bug-unreadable-manifest-stops-a-listing.md)
- [Python exited with 0 and dropped a writer's frames in silence](interfaces/bug-46-exit-drops-frames.md)
- [Python's `download` replaced links and pipes, and opened private files](interfaces/bug-download-replaces-links-and-pipes.md)
- [S3 refused the retry of a multipart upload in a sealed run](interfaces/bug-s3-refuses-retries-when-sealed-or-at-quota.md)
- [Short-lived workers never take over a dead worker's frames](interfaces/bug-short-lived-workers-never-free-a-dead-one.md)
- [Stream V1 images joined the wrong series, or none](interfaces/bug-stream-v1-joins-the-wrong-series.md)
- [The Rust client's defaults ended it on a unicast cluster](interfaces/bug-63-default-client-without-multicast.md)
- [The gateway answered 200 to writes that it did not carry out](interfaces/bug-44-s3-ignored-requests.md)
- [The gateway takes a list in `If-Match` for one tag](interfaces/bug-s3-if-match-list-gets-412.md)
- [The receiver never found a detector that had lost power](interfaces/bug-receiver-is-deaf-after-a-detectors-power-cut.md)
- [The same bytes do not mend a lost file that came by a multipart upload](interfaces/bug-put-cannot-mend-what-came-through-s3.md)
- [Two answers of the S3 gateway were not well-formed XML](interfaces/bug-s3-malformed-xml.md)
- [Two receivers send one spool, and one reports stored messages as lost](interfaces/bug-two-receivers-send-one-spool.md)
- [Uploads got 200 and lost their metadata](interfaces/bug-s3-acknowledges-metadata-that-it-drops.md)
- [Uploads that a quota refuses use it up](interfaces/bug-s3-refused-uploads-use-up-the-quota.md)
- [Valid form uploads got 400](interfaces/bug-49-form-refuses-binary-files.md)
- [While the log waited for servers, the client's error did not say so](interfaces/bug-errors-name-no-command.md)
- [With Signature Version 2, the body's SHA-256 is not checked](interfaces/bug-s3-version-2-ignores-the-bodys-sha256.md)
- [With two threads on one Python writer, `flush()` returned with nothing stored](interfaces/bug-38-shared-flush-says-saved.md)
- [`follow` gave only part of a run, and saved cursors expired](interfaces/bug-follow-forgets.md)
- [`get -o /dev/stdout >> FILE` wiped the file](interfaces/bug-get-to-stdout-wipes-an-appended-file.md)
- [`get -r` merged files that differ in case](interfaces/bug-get-merges-files-that-differ-in-case.md)
- [`get -r` never gets past a chunk with no good copy](interfaces/bug-get-of-a-run-stops-at-a-lost-chunk.md)
- [`get -r` wrote one scan over another through a link](interfaces/bug-get-of-a-run-writes-two-ids-to-one-file.md)
- [`get` of a run stopped at `a` and `a/b`, and did not sync its folders](interfaces/bug-get-of-a-run.md)
- [`groups` shows returned work for a group that has finished](interfaces/bug-finished-group-shows-returned-work.md)
- [`ls --missing --pattern` passed a run that lacked a whole series](interfaces/bug-pattern-hides-an-absent-series.md)
- [`ls --missing` made up gaps from a conflict](interfaces/bug-missing-makes-up-gaps-from-a-conflict.md)
- [`ls --missing` passed a grid scan that lacked frames](interfaces/bug-36-gaps-in-a-grid.md)
- [`ls --missing` passed a scan with one frame](interfaces/bug-missing-passes-a-scan-with-one-frame.md)
- [`ls --missing` passes a file with a part that has no good copy](interfaces/bug-missing-passes-a-file-with-a-rotten-part.md)
- [`ls --missing` passes a run whose inner series has gaps](interfaces/bug-outer-run-hides-gaps-of-a-series.md)
- [`open_array` gave the frames of two series as one](interfaces/bug-45-array-mixes-two-series.md)
- [`put --rate-limit` of one large file says `busy`](interfaces/bug-rate-limited-put-of-one-file-says-busy.md)
- [`put` of a changing file stored bytes that it never held](interfaces/bug-39-put-of-a-changing-file.md)
- [`put` of a folder panicked under limits that f7c1d65 had fitted](interfaces/bug-folder-jobs-exceed-ulimit.md)
- [`put` of a folder started over each time](interfaces/bug-51-folder-put-never-resumes.md)
- [`put` stored half a file whose writer paused](interfaces/bug-paused-writer.md)
- [`retire` listed parts that another file needed](interfaces/bug-37-retire-lists-a-shared-part.md)
- [`rsync --delete` from a mount deleted the mirror of a retired run](interfaces/bug-rsync-from-an-s3-mount-deletes-a-retired-run.md)
- [`series put -` dropped a second of whole frames](interfaces/bug-stopped-series-put-drops-held-frames.md)
- [`series put` kept part of a file that it refused](interfaces/bug-series-put-keeps-part-of-a-refused-file.md)
- [`series put` of a large file over a slow link says `busy`](interfaces/bug-series-put-of-a-large-file-says-busy.md)
- [`series put` stored a file that was still being written](interfaces/bug-series-put-stores-a-half-written-file.md)
- [s3fs-fuse cannot mount a bucket whose first run is retired](interfaces/bug-retired-first-run-stops-an-s3-mount.md)
- [A distant detector kept a receiver reading](interfaces/bug-distant-detector-keeps-a-receiver-reading.md)
- [A group that is older than its series never ends beside other writes](interfaces/bug-early-group-never-ends-beside-other-writes.md)
- [Failed blocks starve a follower's good ones](interfaces/bug-failed-blocks-starve-a-followers-good-ones.md)
- [`get -r` of an evicted run stops at a lost file](interfaces/bug-get-of-an-evicted-run-stops-at-a-lost-file.md)
- [`ls --missing` misapplies its options to inner series](interfaces/bug-missing-misapplies-options-to-inner-series.md)
- [`ls --missing` passes a scan with no frames](interfaces/bug-missing-passes-a-scan-with-no-frames.md)
- [One stop counted as a second signal](interfaces/bug-one-stop-counts-as-a-second-signal.md)
- [`put` stores the draft of a stopped export](interfaces/bug-put-stores-the-draft-of-a-stopped-export.md)
- [Putting frames again may not mend a rotten pack (open)](interfaces/bug-frame-does-not-mend-a-rotten-pack.md)
- [`ls --missing` fails a whole series that has sparse inner files (open)](interfaces/bug-missing-fails-a-series-with-sparse-files.md)
- [A range read could take several timeouts](interfaces/bug-range-read-outlasts-its-timeout.md)
- [One unreadable series kept `ls --missing` from naming any gap](interfaces/bug-unreadable-series-hides-other-gaps.md)
- [A busy worker expelled another before its patience was over](interfaces/bug-busy-worker-expels-another-early.md)
- [A late request to join revived a forgotten group](interfaces/bug-late-join-revives-a-forgotten-group.md)
- [A put of other bytes could take twice its timeout](interfaces/bug-rival-put-outlasts-its-timeout.md)
- [An object's metadata changed after a read had shown it](interfaces/bug-s3-metadata-changes-after-a-read.md)
- [An S3 read got 503 as a cut began, though its holder was in reach](interfaces/bug-s3-read-fails-as-a-cut-begins.md)
- [In a minority, an S3 upload was refused only after 3 s](interfaces/bug-s3-upload-is-refused-late-in-a-minority.md)
- [A starved receiver fell behind with its spool beside other work](interfaces/bug-starved-receiver-falls-behind-beside-other-work.md)
- [A stalled receiver lost its detector's queue](interfaces/bug-stalled-receiver-loses-a-detectors-queue.md)
- [A receiver was deaf behind a port forwarder](interfaces/bug-receiver-is-deaf-behind-a-port-forwarder.md)
- [A receiver's unit needed the spool's disk](interfaces/bug-receivers-unit-needs-the-spools-disk.md)
- [A condition on the start of a multipart upload was dropped](interfaces/bug-s3-drops-a-condition-on-an-uploads-start.md)
- [A detector that lost power in mid-image was noticed late](interfaces/bug-power-loss-in-mid-image-is-noticed-late.md)
- [A failed completion of over 1 GiB passed for stored](interfaces/bug-s3-late-failure-passes-for-stored.md)
- [A lingering connection joined two series](interfaces/bug-lingering-connection-joins-two-series.md)
- [A listing under way passed over a run as it was retired](interfaces/bug-s3-listing-passes-over-a-run-as-it-is-retired.md)
- [A ping or a pong reset a sender that had finished](interfaces/bug-ping-resets-a-sender-that-closed.md)
- [A piped `put` stored a folder named `-`](interfaces/bug-put-takes-a-dash-for-a-folder.md)
- [A port in use left a beamline without a receiver](interfaces/bug-metrics-port-leaves-no-receiver.md)
- [A presigned form died after 15 minutes](interfaces/bug-s3-form-dies-after-15-minutes.md)
- [A receiver exited 4 for a spool that was empty](interfaces/bug-receiver-exits-4-for-an-empty-spool.md)
- [A receiver hung up after its machine was paused](interfaces/bug-receiver-hangs-up-after-a-pause.md)
- [A receiver hung up while only large packets were dropped](interfaces/bug-receiver-hangs-up-on-dropped-jumbo-frames.md)
- [A receiver that was stopped made its peer leave in mid-series](interfaces/bug-stopped-receiver-makes-its-peer-leave.md)
- [A series from another receiver's spool ended a receiver in mid-series](interfaces/bug-sweep-ends-a-receiver-in-mid-series.md)
- [A stop gave every second image to its witness](interfaces/bug-stop-gives-images-to-its-witness.md)
- [A worker's second `flush` hid that its frames were dealt again](interfaces/bug-second-flush-hides-a-loss.md)
- [Access keys from a pipe were dropped after a second](interfaces/bug-s3-drops-keys-from-a-pipe.md)
- [An older ZeroMQ dropped a stalled receiver](interfaces/bug-older-zeromq-drops-a-stalled-receiver.md)
- [An order that waited for servers had live workers expelled](interfaces/bug-waiting-order-expels-live-workers.md)
- [An upload was acknowledged although a seal or a quota barred its metadata](interfaces/bug-s3-acknowledges-barred-metadata.md)
- [Another run's quota kept a receiver from ending](interfaces/bug-another-runs-quota-keeps-a-receiver.md)
- [Four flaws of the receiver that were found by reading](interfaces/bug-receivers-leads.md)
- [One scan hid another's gap from `ls --missing`](interfaces/bug-one-scan-hides-anothers-gap.md)
- [The next run's receiver never sent what waited for a quota](interfaces/bug-next-run-never-sends-the-spool.md)
- [The spool of a receiver that was still ending was never sent](interfaces/bug-spool-of-an-ending-receiver.md)
- [Two detectors shared a series](interfaces/bug-two-detectors-share-a-series.md)
- [Whole series kept the verdict incomplete](interfaces/bug-whole-series-stay-incomplete.md)
- [`follow` waited for ever on a prefix that no ID can have](interfaces/bug-follow-waits-on-an-impossible-prefix.md)
- [`get -r` stopped for good at a name that the disk refuses](interfaces/bug-get-stops-at-a-name-that-the-disk-refuses.md)
- [`put` stored a remote file up to its bad sector](interfaces/bug-put-stores-a-remote-file-up-to-its-bad-sector.md)
- [`series get` held thousands of large frames after small ones](interfaces/bug-series-get-holds-thousands-of-frames.md)
- [s3fs-fuse bound an ID to the first 5 GiB of a larger file](interfaces/bug-s3-mount-binds-the-first-5-gib.md)
- [A killed `put` of a folder showed a Zarr array with zeros](interfaces/bug-killed-put-shows-an-array-with-zeros.md)
- [`ls --missing` found gaps in a whole run](interfaces/bug-missing-finds-gaps-in-a-whole-run.md)

## Laboratory

- [A server's pause voided a run with `disk.discard`](laboratory/bug-a-pause-voids-a-discarding-run.md)
- [On tmpfs, `bench` can report the wrong peak of a server's memory](laboratory/bug-mapped-files-hide-a-peak.md)
- [Open: the checker demands writes that the cluster has reason to refuse](laboratory/bug-checker-demands-impossible-writes.md)
- [Some tests and judges fail now and then with no fault of the product (partly open)](laboratory/bug-tests-that-fail-now-and-then.md)
- [The `slow_disk` fault could outlast its end by a minute](laboratory/bug-slow-disk-fault-outlasts-heal.md)
- [The checker demanded a chunk of a server that had handed it on](laboratory/bug-checker-blames-a-former-holder.md)
- [The checker knew of no roll call](laboratory/bug-checker-knew-of-no-roll-call.md)
- [The checker missed that a drained copy had left and come back](laboratory/bug-checker-misses-a-move-and-back.md)
- [The outside check took `busy` on two full cores for a breach](laboratory/bug-busy-on-two-full-cores.md)
- [The simulated Eiger swallowed every second message](laboratory/bug-simulated-eiger-swallows-messages.md)
- [The simulator's read-back missed a chunk that a late read had seen](laboratory/bug-read-back-misses-a-late-read.md)
- [Two pinned seeds passed without their fixes](laboratory/bug-pinned-seeds-tested-nothing.md)
- [The tests of a voter's damaged files raced with compaction](laboratory/bug-damaged-files-race-with-compaction.md)
- [CI starved its own clusters](laboratory/bug-ci-starved-its-own-clusters.md)
- [The outside check failed a `recover` that withheld IDs](laboratory/bug-scenarios-did-not-adopt-withheld-ids.md)
- [A test took a scrub for a returning server's report](laboratory/bug-scrub-taken-for-a-report.md)
- [Two test clusters could draw the same addresses](laboratory/bug-test-clusters-shared-addresses.md)
- [Tests assumed that small chunks lie on every server](laboratory/bug-tests-assumed-a-placement.md)
- [End-to-end tests assumed a quick machine](laboratory/bug-tests-assumed-a-quick-machine.md)
- [The tests of a withheld ID needed a quick machine](laboratory/bug-withheld-id-needed-a-quick-machine.md)

## Mount

- [A folder keeps its time when it gains files](mount/bug-folders-never-look-changed.md)
- [A large listing takes away the working folder](mount/bug-listing-takes-away-the-working-folder.md)
- [A listing in an outage has `RUN.h5` for plain runs](mount/bug-listing-has-names-that-never-were.md)
- [A mirror with a filter deletes its copy of a retired run](mount/bug-mirror-deletes-a-retired-run.md)
- [A restart of the mount gives Zarr and HDF5 fill values](mount/bug-restart-gives-fill-values.md)
- [A series whose `start` has its type late has no `RUN.h5`](mount/bug-start-with-a-late-type.md)
- [An outage gives a stored master zeros, or another frame](mount/bug-outage-gives-a-master-zeros.md)
- [Callers wait in turn, and no signal ends them](mount/bug-callers-wait-in-turn.md)
- [Other users can read a master in the temporary folder](mount/bug-master-in-a-shared-folder.md)
- [The mount serves nothing in a minority, in doubt, or beside an absent archive](mount/bug-needs-a-no-to-show-a-folder.md)
- [The soak's mount gave errors with no cause, and its memory crept](mount/bug-soak-has-unexplained-errors.md)
- [Time and memory outgrow the job](mount/bug-time-and-memory-outgrow-the-job.md)
- [`RUN.h5` cannot be mapped, and `cp` skips a running one](mount/bug-series-cannot-be-mapped-or-copied.md)
- [A stop gave zeros to a master with a user block](mount/bug-master-with-a-user-block.md)
- [The second restart gave Zarr zeros](mount/bug-second-restart-gives-zarr-zeros.md)

## Network

- [A brief MTU fault turned batching off until a restart](network/bug-batching-never-came-back.md)
- [A client whose machine got another address never wrote again](network/bug-65-client-gets-new-address.md)
- [A network device that was made anew never heard multicast again](network/bug-64-device-made-anew.md)
- [A server that started before its address existed was never started again](network/bug-53-address-late-at-boot.md)
- [A server whose address changed went on running, out of reach](network/bug-server-gets-new-address.md)
- [Voters with new addresses never met](network/bug-voters-with-new-addresses-never-meet.md)
- [Without a route to the first server, clients failed](network/bug-first-servers-route.md)
- [`status` said `healthy` while no write or read could succeed](network/bug-healthy-behind-closed-ports.md)
- [A name server that came up late kept the cluster and its receivers down](network/bug-late-name-server-keeps-the-cluster-down.md)
- [A slow name server cost 5 s for each server, whatever the timeout](network/bug-slow-name-server-outlasts-every-timeout.md)
- [One host name that did not resolve stopped every client and server](network/bug-one-unknown-name-stops-everything.md)
- [Servers and clients that kept running never found voters that had moved](network/bug-moved-voters-are-never-found.md)
- [Voters that moved together never elected a leader](network/bug-moved-voters-are-never-answered.md)

## Placement

- [A `put` that met a conflict ended after its timeout](placement/bug-late-conflict.md)
- [A `quota set` that failed undid a later one](placement/bug-failed-quota-undoes-a-later-one.md)
- [A holder whose disk hangs cost a few writes over 2 s](placement/bug-hung-holder-costs-two-seconds.md)
- [A process whose session was replaced kept its successor's copies counted](placement/bug-13-replaced-process-counts-as-up.md)
- [A put was acknowledged with one living copy](placement/bug-01-dead-holders.md)
- [A server carried out a retirement before it saved the log's position](placement/bug-freed-before-the-position-is-saved.md)
- [A server that is refused again and again is never fenced](placement/bug-refused-server-is-never-fenced.md)
- [A server that was resumed from a snapshot of its memory went back unnoticed](placement/bug-resumed-server.md)
- [A server's key could take a holder's place with no copy](placement/bug-claim-displaces-a-holder.md)
- [A write that was told `over-quota` could land as the quota rose](placement/bug-refused-write-lands-as-a-quota-rises.md)
- [After `recover`, a last copy was `unavailable` until the healer came to it](placement/bug-last-copies-wait-their-turn.md)
- [After many refusals, a put beyond its quota says `busy`](placement/bug-many-refusals-end-over-quota.md)
- [An acknowledgement can name a holder that was just replaced (open)](placement/bug-acknowledgement-names-a-replaced-holder.md)
- [Last copies are rebuilt last if their holder restarts](placement/bug-last-copies-go-last-after-a-restart.md)
- [The checker expected a drained server to serve a chunk that it had given up](placement/bug-drained-chunk-that-was-retired.md)
- [The checker expected writes on servers that had filled beside a full rack](placement/bug-writes-wait-beside-a-full-rack.md)
- [`drain --wait` returned while a claim of the server could still commit](placement/bug-drain-ignores-pending-claims.md)
- [`drain` leaves fewer than three servers, and `status` says `healthy`](placement/bug-drain-leaves-too-few-servers.md)
- [`status` said `healthy` for a server that had just been emptied](placement/bug-06-healthy-after-emptying.md)
- [`drain` took one of the last three servers if a dead one was never drained](placement/bug-drain-beside-a-dead-server-stops-writes.md)
- [A late copy of `drain --undo` ended a later drain](placement/bug-late-undo-revives-a-drained-server.md)
- [Two drains at once could leave two servers](placement/bug-racing-drains-leave-two-servers.md)
- [Rebuilding took the log from the writers](placement/bug-rebuilding-starves-writers.md)

## Python

- [A Python follower ignores its client's timeout](python/bug-python-follower-ignores-its-clients-timeout.md)
- [A cached URL stored half a file](python/bug-cached-url-stores-half-a-file.md)
- [A child that was forked beside a writer hung](python/bug-fork-beside-a-writer-hangs.md)
- [A child's thread dropped its frames](python/bug-childs-thread-drops-frames.md)
- [A child's worker was closed under its thread](python/bug-childs-worker-is-closed-under-its-thread.md)
- [A close in a context manager's except clause dropped the file](python/bug-close-in-a-context-managers-except-drops-the-file.md)
- [A close in an except clause dropped the file](python/bug-close-in-a-handler-drops-the-file.md)
- [A compressed file was never stored](python/bug-compressed-file-is-never-stored.md)
- [A failed `to_zarr` left a dataset of zeros](python/bug-failed-to-zarr-leaves-zeros.md)
- [A failed block barred a pool's threads](python/bug-failed-block-bars-a-pools-threads.md)
- [A failed block dropped the Zarr chunks of a thread with its own file system](python/bug-transaction-drops-a-private-threads-zarr-chunks.md)
- [A failed block's late task changed the retried array](python/bug-failed-blocks-thread-changes-the-retried-array.md)
- [A failed fs.get left half a file](python/bug-failed-fsspec-get-leaves-half-a-file.md)
- [A failed transaction could not be repeated](python/bug-failed-transaction-cannot-be-repeated.md)
- [A file in UTF-16 could not be read back](python/bug-utf-16-file-cannot-be-read-back.md)
- [A forked child aborted at its exit](python/bug-forked-child-aborts-at-exit.md)
- [A full disk stored a cut draft](python/bug-full-tmpdir-stores-a-cut-draft.md)
- [A pickled file system changed its cluster](python/bug-pickled-file-system-changes-its-cluster.md)
- [A recursive `fs.put` left out a linked folder](python/bug-fsspec-put-skips-a-linked-folder.md)
- [A master file read as zeros](python/bug-master-file-reads-as-zeros.md)
- [A refused transaction changed an array](python/bug-refused-transaction-changes-an-array.md)
- [A region of a masked array lost its pixels](python/bug-masked-view-loses-its-pixels.md)
- [A second queue confused a retried transaction](python/bug-second-queue-confuses-a-retried-block.md)
- [A series' writer exceeded its buffer](python/bug-series-writer-exceeds-its-buffer.md)
- [A text file was stored after a failed write](python/bug-text-file-is-stored-after-a-failed-write.md)
- [A transaction deleted another thread's files](python/bug-transaction-drops-another-threads-files.md)
- [A transaction gave another thread's reader zeros](python/bug-transaction-gives-a-private-reader-zeros.md)
- [A transaction stored an unclosed file](python/bug-transaction-stores-an-unclosed-file.md)
- [A transaction that was broken off stored chunks](python/bug-aborted-transaction-stores-chunks.md)
- [A worker in a child of `multiprocessing` loses its last acknowledgements](python/bug-childs-worker-loses-its-acknowledgements.md)
- [A writer took 21 kB for each frame](python/bug-writer-takes-21-kb-a-frame.md)
- [An array picked one of two frames with one index](python/bug-array-picks-one-of-two-frames-with-one-index.md)
- [An array that was made again kept old chunks](python/bug-zarr-overwrite-keeps-old-chunks.md)
- [An empty key in C took the admin's](python/bug-empty-key-in-c-takes-the-admins.md)
- [An exception that was raised again stored half a file](python/bug-reraised-error-stores-half-a-file.md)
- [An export called lost frames present](python/bug-export-across-recover-calls-lost-frames-present.md)
- [An export failed on a mount with no hard links](python/bug-export-fails-on-a-mount-without-links.md)
- [An export replaces a file although `overwrite` is false](python/bug-export-replaces-a-file-without-overwrite.md)
- [An export to a full disk crashed](python/bug-export-to-a-full-disk-crashes.md)
- [An unclosed text file was stored](python/bug-unclosed-text-file-is-stored.md)
- [C calls panicked in exit handlers](python/bug-c-calls-panic-at-exit.md)
- [Ctrl-C doubled a block of a file](python/bug-ctrl-c-doubles-a-block.md)
- [Ctrl-C made a stream skip a piece](python/bug-ctrl-c-makes-a-stream-skip-a-piece.md)
- [Ctrl-C made followers skip a frame](python/bug-ctrl-c-makes-followers-skip-a-frame.md)
- [Other processes read drafts as zeros](python/bug-workers-read-drafts-as-zeros.md)
- [Strided records stored stray memory](python/bug-strided-records-store-stray-memory.md)
- [The archive's threads took a C program's signals](python/bug-archive-threads-take-a-programs-signals.md)
- [The end of a Pool block dropped frames](python/bug-pool-block-drops-frames.md)
- [`ignore` with one name dropped the pixel mask](python/bug-nxmx-ignore-of-one-name-drops-the-mask.md)
- [`savetxt` to a binary file was refused](python/bug-savetxt-to-a-binary-file-is-refused.md)
- [fs.put stored half of a growing file](python/bug-fsspec-put-of-a-growing-file.md)
- [fsspec denied a key its own folder](python/bug-fsspec-denies-a-key-its-own-folder.md)
- [fsspec hid IDs with two slashes](python/bug-fsspec-hides-ids-with-two-slashes.md)
- [fsspec omitted stored files in an outage](python/bug-fsspec-omits-stored-files-in-an-outage.md)
- [fsspec's `rsync` deleted the mirror of a retired run](python/bug-fsspec-rsync-deletes-a-retired-run.md)
- [get_many ignored Ctrl-C](python/bug-get-many-ignores-ctrl-c.md)
- [A cache failed for other drivers](python/bug-cache-fails-for-other-drivers.md)
- [A cache's transaction dropped a whole file](python/bug-cache-transaction-drops-a-whole-file.md)
- [A new file says that it can seek](python/bug-new-file-says-it-can-seek.md)
- [An older thread sees what a retry removed](python/bug-older-thread-sees-what-the-retry-removed.md)
- [`fs.put` found no files in a generator](python/bug-put-of-a-glob-generator-fails.md)
- [A recycled buffer confuses a retried transaction](python/bug-recycled-buffer-confuses-a-retried-block.md)
- [A cache uploaded many files before it flushed them](python/bug-cache-uploads-many-files-unflushed.md)
- [An empty folder from S3 stopped fsspec's recursive reads](python/bug-empty-folder-stops-a-recursive-get.md)
- [The wrapped `os._exit` could not be pickled](python/bug-wrapped-os-exit-cannot-be-pickled.md)
- [A cache dropped every file after its transaction failed](python/bug-cache-drops-files-after-a-failed-transaction.md)
- [A cache served the bytes of a failed transaction](python/bug-cache-serves-a-failed-transactions-bytes.md)
- [fsspec opened a folder as an empty file](python/bug-fsspec-opens-a-folder-as-an-empty-file.md)
- [fsspec took other IDs for a folder's marker](python/bug-fsspec-takes-other-ids-for-markers.md)
- [A large file's parts hid its folder from fsspec](python/bug-parts-hide-a-folder-from-fsspec.md)
- [A series' Zarr store does not grow](python/bug-series-store-does-not-grow.md)
- [Threads garbled a new file that they shared](python/bug-threads-garble-a-shared-new-file.md)
- [A failed `to_zarr` still left zeros through a wrapper](python/bug-to-zarr-through-a-wrapper-leaves-zeros.md)
- [A transaction showed a Zarr 2 array before its attributes](python/bug-transaction-shows-an-array-before-its-attributes.md)
- [A transaction slowed down with each queue](python/bug-transaction-slows-down-with-each-queue.md)
- [Threads that opened files through a cache lost bytes, or got `RuntimeError`](python/bug-threads-that-open-through-a-cache.md)
- [A cache took an outage for absence](python/bug-cache-takes-an-outage-for-absence.md)
- [A cancelled asyncio upload stored wrong bytes](python/bug-cancelled-async-upload-stores-wrong-bytes.md)
- [A compressed URL could not be written again](python/bug-compressed-url-cannot-be-retried.md)
- [A decompressing cache served half a file](python/bug-decompressing-cache-serves-half-a-file.md)
- [A failed `ExitStack` stored half a file](python/bug-exit-stack-stores-half-a-file.md)
- [A failed block stored half a ZIP archive](python/bug-failed-block-stores-half-a-zip-archive.md)
- [A late frame was filled in](python/bug-late-frame-is-filled-in.md)
- [A later staging changed a stored array](python/bug-later-staging-changes-a-stored-array.md)
- [A master that was open for update read as zeros](python/bug-master-opened-for-update-reads-zeros.md)
- [A reconfigured text file lost its end](python/bug-reconfigured-text-file-loses-its-end.md)
- [A repeated upload stored only a file's tail](python/bug-retried-upload-of-an-open-file-stores-its-tail.md)
- [A staging never ended on a slow link](python/bug-staging-never-ends-on-a-slow-link.md)
- [A transaction that had read an array stored a mixture](python/bug-transaction-that-has-read-an-array-stores-a-mixture.md)
- [A wrapper's transaction stored a failed block](python/bug-wrappers-transaction-stores-a-failed-block.md)
- [Allowed releases of the libraries did not work](python/bug-allowed-releases-do-not-work.md)
- [An array of a failed transaction read as zeros](python/bug-array-of-a-failed-transaction-reads-zeros.md)
- [An asyncio client hung after a fork](python/bug-async-client-hangs-after-fork.md)
- [An asyncio follower of the newest missed chunks](python/bug-async-follower-of-newest-misses-chunks.md)
- [Closing an asyncio client dropped puts](python/bug-async-close-drops-puts-that-were-made.md)
- [Uploading the object that wrote a file stored nothing](python/bug-upload-of-the-object-that-wrote-it-stores-nothing.md)
- [Zarr kept old pixels under a name with brackets](python/bug-zarr-keeps-old-pixels-under-a-bracketed-name.md)
- [`blockcache::` gave zeros in three ways](python/bug-blockcache-gives-zeros.md)
- [`fs.put` in a signal's handler deleted its source](python/bug-put-in-a-handler-deletes-its-source.md)
- [`fs.put` stored an array without an unreadable folder](python/bug-fs-put-stores-an-array-without-an-unreadable-folder.md)
- [`open_master` gave zeros with no descriptor free](python/bug-open-master-gives-zeros-at-the-descriptor-limit.md)
- [`open_master` read a namesake](python/bug-open-master-reads-a-namesake.md)
- [A failed `fs.put` in a transaction stored half an array](python/bug-failed-copy-in-a-transaction.md)
- [A staging waited out its timeouts in turn](python/bug-staging-waits-out-timeouts-in-turn.md)
- [The retry of `fs.put` stored an array within its own folder](python/bug-retried-put-stores-an-array-in-itself.md)
- [The second await of a failed call succeeded](python/bug-second-await-succeeds.md)

## Recovery

- [A `recover` that was killed and repeated did not ask how many servers there are](recovery/bug-killed-recover-skips-the-count.md)
- [A cursor skipped chunks of a cluster that was put back from a backup](recovery/bug-restored-cluster-makes-a-cursor-skip.md)
- [A disk that was mounted under a running server was overwritten](recovery/bug-04-late-mount.md)
- [A failed write is adopted once the log has forgotten a loss](recovery/bug-failed-write-is-adopted-once-a-loss-is-forgotten.md)
- [A foreign server that lacked a disk called that disk's IDs free](recovery/bug-foreign-server-lacks-a-disk.md)
- [A frame changes its bytes at the next `recover`](recovery/bug-frame-changes-its-bytes-at-the-next-recover.md)
- [A full disk that had once crashed in a write could not register with a successor log](recovery/bug-full-disk-after-a-crash-holds-up-recover.md)
- [A lost server that now had fewer disks kept the log shut](recovery/bug-lost-server-with-fewer-disks-keeps-the-log-shut.md)
- [A map that could not be saved was not saved again](recovery/bug-map-is-not-saved-again.md)
- [A new run passed its quota during `recover`](recovery/bug-new-run-passes-its-quota-during-recover.md)
- [A refused folder that was full or read-only kept its server's other disks out](recovery/bug-bare-folder-stops-the-other-disks.md)
- [A report from a full disk could forget a committed copy, or undo a retirement](recovery/bug-report-from-a-full-disk-forgets-too-much.md)
- [A restored log went on taking IDs although a server had shown that it went back](recovery/bug-late-witnesses.md)
- [A retirement was undone, and later deleted new chunks](recovery/bug-24-retirement-undone.md)
- [A returned pack is lost at the next `recover`](recovery/bug-returned-pack-is-lost-at-the-next-recover.md)
- [A returned pack reads as empty in a minority](recovery/bug-returned-pack-reads-empty-in-a-minority.md)
- [A running client never writes to a cluster that was restored](recovery/bug-running-client-never-writes-to-a-restored-cluster.md)
- [A second `init` denied a chunk and changed it](recovery/bug-22-second-init-changes-a-chunk.md)
- [A series stalled in a new run during `recover`](recovery/bug-series-stalls-in-a-new-run.md)
- [A server that missed `recover` and new keys never joined](recovery/bug-late-server-is-never-adopted-after-new-keys.md)
- [A server's report counted although one of its disks was missing](recovery/bug-18-report-without-a-disk.md)
- [A successor could give a disk the incarnation that its sibling had given it](recovery/bug-sibling-repeats-an-incarnation.md)
- [A successor opened without the evictions of an admin whose key was revoked since](recovery/bug-late-evictions-of-a-former-admin-are-dropped.md)
- [A successor that was still shut acknowledged retries and retirements](recovery/bug-shut-successor-acknowledges.md)
- [A successor that was still shut confirmed placements](recovery/bug-shut-successor-confirms-placements.md)
- [A successor was open with one voter](recovery/bug-23-successor-with-one-voter.md)
- [A superseded copy kept the next `recover` from ending](recovery/bug-superseded-copies-hang-the-next-recover.md)
- [A voter whose own disk was mounted late never started](recovery/bug-late-mount-of-the-voters-disk.md)
- [After `recover`, `runs` gives untrue times of commits](recovery/bug-recover-makes-up-commit-times.md)
- [After `recover`, a group of new chunks is dealt the old ones](recovery/bug-new-group-is-dealt-old-frames-after-recover.md)
- [After `recover`, an ID that lost every copy read as a rival's bytes](recovery/bug-recover-adopts-a-rival.md)
- [After `recover`, intact frames of a series were `not-found` and took other bytes](recovery/bug-recover-breaks-a-chain.md)
- [After a disk had failed, `recover` could name the wrong disk as not mounted](recovery/bug-recover-names-the-wrong-disk.md)
- [After new keys, a successor opened without an eviction that only later servers had](recovery/bug-late-evictions-are-dropped-after-new-keys.md)
- [An eviction that only lost servers knew was void when they returned](recovery/bug-returning-servers-eviction-is-void.md)
- [After new keys, a repeated first `recover` opened a sealed run](recovery/bug-repeated-first-recover-opens-a-sealed-run.md)
- [A run that was written again could not be archived once lost servers returned](recovery/bug-returned-archive-wedges-a-rewritten-run.md)
- [Lost servers that returned brought a retired run back](recovery/bug-returning-server-revives-a-retired-run.md)
- [Chunks under a name that `recover` had freed were deleted](recovery/bug-20-freed-name-swallows-chunks.md)
- [During `recover`, a rival could beat a last copy whose disk is not mounted](recovery/bug-rival-beats-an-unmounted-disk.md)
- [During `recover`, lookups could keep new runs shut](recovery/bug-lookups-use-up-the-open-runs.md)
- [ Fix](recovery/bug-shut-successors-generation.md)
- [Frames that were dealt again after `recover` had no mark](recovery/bug-frames-dealt-again-after-recover-are-unmarked.md)
- [IDs that `recover` withholds count against a quota](recovery/bug-withheld-ids-fill-a-quota.md)
- [One completely full disk could keep a successor log shut](recovery/bug-full-disk-after-a-retirement-holds-up-recover.md)
- [One slow disk kept a successor from seating its voters](recovery/bug-slow-learner-holds-up-recover.md)
- [Rivals that returned under an earlier release could change an ID](recovery/bug-upgraded-rivals-change-an-id-at-the-next-recover.md)
- [The marked copies of returning disks were withheld](recovery/bug-returning-disks-marked-copies-are-withheld.md)
- [Two successors of one log both stayed live](recovery/bug-19-two-successors.md)
- [`--forget-evictions` forgot those of a named archive that was out of reach](recovery/bug-named-archive-is-forgotten-when-it-is-down.md)
- [`drain --wait` called a server drained whose last copies the log did not know](recovery/bug-drained-before-its-report.md)
- [`init` was accepted beside a recovered cluster](recovery/bug-21-init-beside-a-recovered-cluster.md)
- [`recover --adopt` passed over the returned last pack of a chain](recovery/bug-returned-last-pack-is-never-put-back.md)
- [`recover --force` forgot a drain](recovery/bug-recover-forgets-a-drain.md)
- [`recover` after new keys dropped every quota](recovery/bug-recover-after-new-keys-drops-quotas.md)
- [`recover` after new keys opens a sealed run](recovery/bug-recover-after-new-keys-opens-a-sealed-run.md)
- [`recover` brought back a void retirement, over a later run of that name](recovery/bug-old-retirement-takes-a-later-evicted-run.md)
- [`recover` chose a full server to found the log, or to be its second voter](recovery/bug-full-server-is-chosen-first.md)
- [`recover` denied the chunks of a server that was switched off](recovery/bug-17-recover-denies-an-absent-servers-chunks.md)
- [`recover` did not wait for servers that no answering server knew](recovery/bug-26-servers-that-nobody-knows.md)
- [`recover` failed for an admin who may not read the keys folder](recovery/bug-recover-needs-to-list-the-keys-folder.md)
- [`recover` failed once the map had about 2,000 names](recovery/bug-27-recover-with-many-names.md)
- [`recover` revived a forgotten group](recovery/bug-recover-revives-a-forgotten-group.md)
- [`recover` skipped a disk that its server's file omitted](recovery/bug-recover-skips-a-disk-that-the-file-omits.md)
- [`recover` took a run beyond its quota](recovery/bug-recover-passes-a-quota.md)
- [`recover` took an empty folder for a lost disk, and must take `--lost` on trust](recovery/bug-recover-takes-the-operators-word.md)
- [`recover` undoes a retirement that no survivor has heard of](recovery/bug-recover-undoes-an-unheard-retirement.md)
- [`recover` waited while fewer than four servers had room for a voter](recovery/bug-full-disks-leave-too-few-voters.md)
- [`recover` with no voter's table loses every group](recovery/bug-recover-loses-a-group.md)
- [After `recover`, a group of new chunks needs old archives](recovery/bug-new-group-needs-an-old-archive.md)
- [A failed write entered an evicted run](recovery/bug-failed-write-enters-an-evicted-run.md)
- [`recover --adopt` passed over a returned server that was not up](recovery/bug-adopt-skips-a-server-that-is-not-up.md)
- [After `recover`, a run that was only archived needed its archive](recovery/bug-archived-run-needs-its-archive-after-recover.md)
- [`quota set` brought back a bound that had just been removed](recovery/bug-quota-set-revives-a-removed-bound.md)
- [`quota list` showed too little use during `recover`](recovery/bug-quota-use-is-too-low-during-recover.md)
- [`--forget-evictions` forgot evictions that the admin had never seen](recovery/bug-recover-forgets-a-latecomers-eviction.md)
- [`recover` replaced a log that was only electing a leader](recovery/bug-recover-replaces-a-log-in-mid-election.md)
- [After `recover`, chunks that only an archive has can be `not-found`](recovery/bug-archived-chunks-are-not-found-after-recover.md)
- [Answers around `recover` that break the stated rules](recovery/bug-answers-about-withheld-ids.md)
- [After `recover`, a resumed follower repeated evicted chunks for ever](recovery/bug-resumed-follower-loops-in-evicted-runs.md)
- [A chunk that returned after a decision stayed `not-found`](recovery/bug-chunk-that-returns-after-a-decision-is-denied.md)
- [A copied folder grew the catalogue for ever](recovery/bug-copied-folder-grows-the-catalogue-for-ever.md)
- [A disk that returned in `more_data` ended the doubt before it was read](recovery/bug-disk-that-returns-in-more-data-ends-the-doubt-unread.md)
- [A disk with no name was never found again, or took its siblings with it](recovery/bug-unnamed-disks.md)
- [A folder's marker made all the runs in it doubtful](recovery/bug-folder-marker-defeats-run-depth.md)
- [A frame that was given up was `not-found`](recovery/bug-given-up-frame-is-not-found.md)
- [A kept table could hide an order](recovery/bug-kept-table-hides-an-order.md)
- [A late server kept a whole run that was evicted](recovery/bug-late-server-keeps-an-evicted-run.md)
- [A lost pack hid the frames behind it, with no doubt](recovery/bug-gap-in-a-chain-casts-no-doubt.md)
- [A pack that returned after a decision stayed unread behind a free name](recovery/bug-late-pack-behind-a-gap.md)
- [A read-only disk served a retired run](recovery/bug-failed-disk-serves-a-retired-run.md)
- [A repeated `recover --lost` exited 2](recovery/bug-repeated-recover-lost-is-refused.md)
- [A report ruined a series that was being copied in](recovery/bug-report-puts-empty-packs-into-a-new-series.md)
- [A retry of a chunk that only its archive had was told `sealed`](recovery/bug-retry-of-a-readable-chunk-is-told-sealed.md)
- [A salvaged large file was its manifest](recovery/bug-salvaged-large-file-becomes-its-manifest.md)
- [A sealed run refused its own chunks for the age of their marks](recovery/bug-seal-refuses-copies-with-older-marks.md)
- [A server said that it followed a new log before it had saved the map](recovery/bug-server-follows-before-it-saves-the-map.md)
- [A successor with no table counted a filler towards a seal](recovery/bug-filler-counts-towards-a-seal.md)
- [After an upgrade, `recover` denied chunks with older marks](recovery/bug-upgrade-gives-up-copies-with-older-marks.md)
- [An eviction or a new group that was not firm held up all around it](recovery/bug-unfirm-entries-hold-up-reads.md)
- [Drained servers that were stopped ended all orders](recovery/bug-drained-servers-stop-all-orders.md)
- [Every `recover` chose the same rotten table](recovery/bug-rotten-table-is-chosen-by-every-recover.md)
- [Followers passed over chunks that only an archive had](recovery/bug-followers-pass-over-archived-chunks.md)
- [One hung disk takes its server's vote on orders (open)](recovery/bug-hung-disk-takes-its-servers-vote.md)
- [Retiring a doubtful inner run left the sealed run around it doubtful](recovery/bug-retired-inner-run-keeps-its-sealed-outer-run-doubtful.md)
- [Runs that began after a recovery turned doubtful](recovery/bug-new-run-turns-doubtful.md)
- [Too large a `--run-depth` made a lost folder of a Zarr array `not-found`](recovery/bug-run-depth-cuts-a-zarr-array.md)
- [With over 131,072 runs, a recovery made every ID doubtful](recovery/bug-many-runs-close-the-cluster.md)
- [`--adopt mx/run7` gave up `mx/run70/` too](recovery/bug-decision-covers-a-namesake.md)
- [`--adopt` deleted the last copies on a disk whose index was rebuilt](recovery/bug-adopt-deletes-the-last-copies-of-a-reindexed-disk.md)
- [`--put-back --prefix` stored a manifest without its parts](recovery/bug-put-back-by-prefix-leaves-out-parts.md)
- [`--reopen` undid the `--adopt` beside it](recovery/bug-reopen-undoes-the-adopt-beside-it.md)
- [`drain --wait` let a server go that had withheld last copies](recovery/bug-drain-releases-a-server-with-withheld-last-copies.md)
- [`recover --lost` vouched for a restored log](recovery/bug-recover-lost-resumes-a-restored-log.md)
- [`recover` founded the log on a server of the old release](recovery/bug-recover-founds-on-a-server-of-the-old-release.md)
- [`recover` waited without saying for what](recovery/bug-recover-waits-without-saying-why.md)
- [`salvage` could not put back a pack in the middle of a chain](recovery/bug-salvage-cannot-put-back-a-pack.md)
- [`salvage` missed what a shortened journal no longer named](recovery/bug-salvage-misses-what-a-short-journal-lacks.md)
- [The chunks of barred disks do not come back with them (open)](recovery/bug-barred-disks-never-return.md)
- [A last copy with no mark was deleted after its run's eviction](recovery/bug-eviction-deletes-late-unmarked-copies.md)
- [`recover` waited for ever beside a rebuilt index](recovery/bug-recover-waits-for-ever-beside-a-rebuilt-index.md)

## Security

- [A mistake in the gateway's file of access keys kept removed keys alive](security/bug-removed-access-key-lives-on.md)
- [A reader with a made-up record got uncommitted bytes](security/bug-reader-gets-uncommitted-bytes.md)
- [A receipt counted for more than a majority, or than three true copies](security/bug-receipt-overrules-the-living.md)
- [A revocation that was lost shut running writers out for ever](security/bug-lost-revocation-shuts-out-a-writer.md)
- [A revoked admin could give orders through a server that missed the revocation](security/bug-revoked-admin-at-a-cut-off-server.md)
- [A revoked admin's void orders still had effects](security/bug-void-orders-still-acted.md)
- [A revoked key reads from a server that missed the revocation (open)](security/bug-revoked-key-reads-in-a-minority.md)
- [A revoked key's uploads take all of a gateway's memory](security/bug-s3-revoked-key-shuts-out-other-beamlines.md)
- [A revoked server that still runs misleads commands](security/bug-revoked-server-that-still-runs.md)
- [A stolen server's key can destroy chunks, and cannot be revoked (open)](security/bug-stolen-server-key.md)
- [After `recover`, readers put one receipt into the log many times](security/bug-repeated-proofs.md)
- [An expired key was told `no-majority`](security/bug-expired-key-is-told-no-majority.md)
- [Another cluster at a founder's address turned `no-majority` into `denied`](security/bug-67-stranger-at-a-voters-address.md)
- [Any local account could read the chunks](security/bug-35-chunks-readable-by-any-user.md)
- [Any server's key could end a write as `conflict` or `retired`](security/bug-forged-conflict.md)
- [Any server's key could forge an acknowledgement](security/bug-forged-acknowledgement.md)
- [Bug 28: one unsigned map from any server replaced the log](security/bug-28-false-successor-map.md)
- [Bug 29: a server that never had a seat could pose as a voter](security/bug-29-seatless-server-unseats-voters.md)
- [Bug 31: lookups of IDs with many slashes stopped all writes](security/bug-31-deep-ids-stall-voters.md)
- [Bug 33: a second's burst from a writer wedged a server for minutes](security/bug-33-repeated-wrong-chunk.md)
- [Bug 34: a writer held all of a server's memory with one poll a second](security/bug-34-stalled-transfers-hold-memory.md)
- [Answers could be reflected, one stranger could shut others out, and cloned machines repeat nonces](security/bug-floods-and-clones.md)
- [Removed quotas slowed every start, and at last no key could be revoked](security/bug-quotas-slow-every-start.md)
- [Frames that are told `denied` can be stored](security/bug-denied-frames-are-stored.md)
- [Idle connections failed a disk until the next restart](security/bug-32-strangers-use-up-descriptors.md)
- [No alert fires for a key whose writes are denied](security/bug-refused-key-raises-no-alert.md)
- [One server's key could give a reader false bytes](security/bug-false-record-for-a-reader.md)
- [The default writer's key sent frames in the clear](security/bug-default-key-writes-in-the-clear.md)
- [What one server's key can do to a `recover`](security/bug-lies-to-a-successor.md)
- [Wrong clocks at different times added up to deny a valid key](security/bug-passing-clock-errors-deny-a-valid-key.md)
- [`--expires` dropped a time's offset](security/bug-expiry-ignores-its-time-zone.md)
- [`doctor` served an expired key](security/bug-doctor-serves-an-expired-key.md)
- [`keys revoke` confirmed another cluster's key](security/bug-revoke-confirms-another-clusters-key.md)
- [`keys revoke` succeeded among former voters](security/bug-revoke-succeeds-in-a-minority.md)
- [A new server could count toward a majority before it had saved the revocations](security/bug-new-server-is-listed-before-it-has-the-revocations.md)
- [A removed access key worked while the file kept changing](security/bug-s3-removed-key-outlives-edits.md)
- [A stranger with two addresses shut everybody out of S3 forms](security/bug-strangers-take-every-turn-for-forms.md)
- [One key could evict every other client's route through NAT](security/bug-one-key-evicts-all-routes.md)
- [Recovering with the earlier release undid revocations](security/bug-recovery-with-the-old-release-undoes-revocations.md)
- [The holder of a presigned URL or form could add metadata](security/bug-s3-keeps-unsigned-metadata.md)
- [`keys revoke` sent the new secret to a server that was already revoked](security/bug-revoke-sends-the-new-secret-to-a-revoked-server.md)
- [`status` and its page named other beamlines' archives, hosts and keys](security/bug-status-names-another-beamlines-archive.md)

## Status

- [Dead server hides network faults (open)](status/bug-dead-server-hides-network-faults.md)
- [Dead server's alert resolves at the fence (open)](status/bug-dead-servers-alert-resolves-at-the-fence.md)
- [Dead voter disk raises no alert (open)](status/bug-dead-voter-disk-raises-no-alert.md)
- [Doctor passes a closed voters' port (open)](status/bug-doctor-passes-a-closed-voters-port.md)
- [Drained server is said not to answer (open)](status/bug-drained-server-is-said-not-to-answer.md)
- [Fenced server gets sound ones blamed (open)](status/bug-fenced-server-gets-sound-ones-blamed.md)
- [Status hides a server's only dead disk (open)](status/bug-status-hides-a-servers-only-dead-disk.md)
- [`status` called unreadable chunks fully copied (partly open)](status/bug-unreadable-chunks-count-as-fully-copied.md)

## Storage

- [A bad sector in a hint stopped the store from opening](storage/bug-66-bad-sector-in-a-hint.md)
- [A chunk could stay on two disks of one server for good](storage/bug-68-duplicates-on-two-disks.md)
- [A disk that failed and then hung held up its server's reads for ever](storage/bug-failed-disk-that-then-hangs.md)
- [A disk that hung at the start kept the whole server down](storage/bug-62-hung-disk-stops-the-start.md)
- [A disk with no journal page left freed no segment that runs share](storage/bug-full-disk-keeps-shared-segments.md)
- [A large disk that was being searched was taken for hung](storage/bug-18-large-disks-taken-for-hung.md)
- [A lost end of the journal and a second fault cost copies, some unnoticed](storage/bug-lost-journal-end-and-a-second-fault.md)
- [A mapping on tmpfs does not notice a new hole](storage/bug-mapping-misses-a-new-hole.md)
- [A missing journal went unnoticed](storage/bug-missing-journal-goes-unnoticed.md)
- [A missing segment file was not reported](storage/bug-12-missing-segment.md)
- [A new disk replayed every retirement before its server freed anything](storage/bug-new-disk-replays-retirements.md)
- [A restart hid a damaged index](storage/bug-restart-hides-a-damaged-index.md)
- [A retirement that was lost with the journal's end was never carried out](storage/bug-retirement-lost-with-the-journals-end.md)
- [A retry leaves a copy on two disks of one server](storage/bug-retry-leaves-a-copy-on-two-disks.md)
- [A retry was acknowledged on pending copies that had rotted](storage/bug-14-rotten-pending-copies.md)
- [A retry was confirmed from a deleted segment](storage/bug-retry-confirmed-from-a-deleted-segment.md)
- [A rotten header pinned a segment](storage/bug-rotten-header-pins-a-segment.md)
- [A scrub hung when the disk failed](storage/bug-scrub-hangs-when-the-disk-fails.md)
- [A scrub missed rot in the index](storage/bug-scrub-misses-rot-in-the-index.md)
- [A scrub of a full disk did not end after retirements](storage/bug-scrub-of-a-full-disk-never-ends.md)
- [A scrub verified the page cache](storage/bug-scrub-verifies-the-page-cache.md)
- [A server whose disk had failed was not fenced](storage/bug-11-failed-disk-never-fenced.md)
- [A zeroed end of the journal made the store delete intact copies](storage/bug-10-zeroed-end-after-compaction.md)
- [Adding disks to servers that have `disk_gb` stops all writes](storage/bug-added-disk-stops-all-writes.md)
- [An archive's only copy could be replaced, hidden or forgotten](storage/bug-archives-lose-only-copies.md)
- [An empty chunk counted as a copy although its record was gone](storage/bug-empty-chunk-without-a-record.md)
- [Disks with no inodes were called healthy](storage/bug-no-inodes-but-healthy.md)
- [Merging open segments could loop for ever](storage/bug-61-packing-never-ends.md)
- [One bad sector stopped the rebuilding of an index](storage/bug-bad-sector-stops-the-rebuilding-of-an-index.md)
- [One full disk stopped retirements and writes on a server's other disks](storage/bug-56-one-full-disk-stops-the-others.md)
- [One server's hung disk kept the other voters of its machine from starting](storage/bug-hung-disk-stops-its-neighbours.md)
- [A retry on a second disk outlived its retired run](storage/bug-retry-outlives-its-retired-run.md)
- [Open: a chunk that fits no disk is tried for ever](storage/bug-chunk-fits-no-disk.md)
- [Releases and retries gave a job to every disk of a server](storage/bug-jobs-go-to-every-disk.md)
- [Open: on slow disks, small writes wait behind very large chunks](storage/bug-large-chunks-take-every-write-lane.md)
- [Receipts for old copies used up the reserve of a full disk](storage/bug-receipts-use-a-full-disks-reserve.md)
- [Retired copies on a full disk were reported as rot](storage/bug-punched-copies-are-reported-as-rot.md)
- [Rot in a server's file of retirements was never found](storage/bug-scrub-misses-rot-in-the-retirements.md)
- [The probe for conditional writes missed uploads in parts](storage/bug-probe-misses-uploads-in-parts.md)
- [Two data folders on one disk count its space twice](storage/bug-folders-on-one-disk-count-its-space-twice.md)
- [Under steady writes no scrub ever ended](storage/bug-08-scrub-never-ends.md)
- [With no `disk_gb`, files and descriptors grew with a server's age](storage/bug-files-grow-with-age.md)
- [With only three servers, one whose fsyncs took 3 s stopped writes](storage/bug-slow-disk-among-three-servers.md)
- [With three servers, a write never ended if one disk took over 30 s for it](storage/bug-write-never-ends-on-a-very-slow-disk.md)
- [Writes hid a shortened segment](storage/bug-writes-hide-a-shortened-segment.md)
- [`discard` said `unavailable` just after a server's start, even to a key that may never use it](storage/bug-discard-just-after-a-start.md)
- [`failure-at-peak.toml` loses frames on a real disk, because the device slows](storage/bug-failure-at-peak-on-disk.md)
- [`status` overstated the room, and hid a dead disk](storage/bug-status-overstates-the-room.md)
- [A full disk could not rebuild its index, and served nothing](storage/bug-full-disk-cannot-rebuild-its-index.md)
- [An unreadable `standing` file stopped a store](storage/bug-unreadable-standing-stops-a-store.md)
- [A hung disk kept its server's sound disks from taking writes](storage/bug-hung-disk-holds-up-writes.md)
- [A retry beside a hung disk made its server refuse all writes](storage/bug-retry-beside-a-hung-disk-stops-all-writes.md)
- [A copy that had moved was logged as unreadable](storage/bug-moved-copy-is-logged-as-unreadable.md)
- [A full btrfs disk failed at its next retirement](storage/bug-full-btrfs-disk-is-failed.md)
- [A new server waited for ever for a live one's lock](storage/bug-new-server-waits-for-a-live-ones-lock.md)
- [A restart failed a sound disk](storage/bug-restart-fails-a-sound-disk.md)
- [A scrub read the cache of an ext4 with `data=journal`](storage/bug-scrub-misses-rot-with-journalled-data.md)
- [A server aborted at its limit on threads](storage/bug-server-aborts-at-its-thread-limit.md)
- [A sound hard disk was failed as hung](storage/bug-sound-hard-disk-is-failed-as-hung.md)
- [Busy flash passed for a hard disk](storage/bug-busy-flash-passes-for-a-hard-disk.md)
- [`scrub` called a server with a dead disk verified](storage/bug-scrub-calls-a-dead-disk-verified.md)
- [`status` said `healthy` beside two hung disks](storage/bug-healthy-beside-two-hung-disks.md)

## Transport

- [128 writers behind one uplink collapse](transport/bug-collapse-with-128-writers.md)
- [A greedy newcomer made steady beamlines lose frames](transport/bug-newcomer-shuts-out-steady-beamlines.md)
- [A keeper that got nothing held its trio for five seconds](transport/bug-starved-keeper-holds-its-trio.md)
- [A keeper whose port crawled was never replaced](transport/bug-crawling-keeper-paces-its-group.md)
- [A listing never ended on a slow link](transport/bug-listing-never-ends-on-a-slow-link.md)
- [A listing stays with the second slow voter](transport/bug-listing-stays-with-the-second-slow-voter.md)
- [A put was acknowledged with copies that were known to be lost](transport/bug-put-acknowledged-with-copies-known-lost.md)
- [A read did not go back to a restarted holder while another hung](transport/bug-restarted-holder-is-not-asked-again.md)
- [A read over a slow link failed, with time to spare](transport/bug-read-over-a-slow-link.md)
- [A read stays with a crawling holder](transport/bug-read-stays-with-a-crawling-holder.md)
- [A reader's own pause has its queued reads shed](transport/bug-short-pause-sheds-reads.md)
- [A replay of many stored chunks collapsed](transport/bug-replay-collapses.md)
- [A server that answered a survey late was flooded](transport/bug-late-answer-to-a-survey-floods-a-port.md)
- [A small put was `busy` after 5 s](transport/bug-small-put-is-busy-after-five-seconds.md)
- [A small read stayed with a frozen holder for 6 s](transport/bug-small-read-stays-with-a-frozen-holder.md)
- [A small read waited 5 s behind large ones, and ended as `busy`](transport/bug-small-reads-wait-behind-large-ones.md)
- [A writer that was paused in a transfer then trickled for seconds](transport/bug-unconfirmed-repairs-after-a-pause.md)
- [A writer took its own stalls for a queue at the voters, and lost frames](transport/bug-writer-holds-back-for-its-own-stalls.md)
- [A writer's clock that pauses passes for a queue for a second (open)](transport/bug-paused-clock-passes-for-a-queue.md)
- [An old stamp passed for a queue](transport/bug-old-stamp-passes-for-a-queue.md)
- [An overloaded reader got nothing](transport/bug-overloaded-reader-gets-nothing.md)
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
- [Goodput collapses behind a full uplink that gives control packets no priority](transport/bug-collapse-without-priority.md)
- [Group addresses could run out of the multicast range](transport/bug-69-group-addresses.md)
- [Hedged reads filled the reader's link](transport/bug-hedged-reads-fill-the-link.md)
- [Links that crawled for a moment passed for deafness, and cost 8 s of unicast](transport/bug-crawling-links-pass-for-deafness.md)
- [Multicast falls behind unicast on a path that loses only data](transport/bug-multicast-on-a-path-that-loses-data.md)
- [No read succeeded if handshakes took over 1.5 s](transport/bug-60-slow-handshakes.md)
- [No write finishes behind a full uplink whose queue counts packets](transport/bug-queue-that-counts-packets.md)
- [On a few heavy seeds a writer waits for seconds (open)](transport/bug-slow-writers-on-heavy-seeds.md)
- [One chunk that no server would take cost every frame in its batch](transport/bug-one-chunk-fails-its-batch.md)
- [One false finding of deafness made a writer flood its crawling link](transport/bug-false-deafness-floods-a-crawling-link.md)
- [One large read has a client's smaller ones shed](transport/bug-large-read-sheds-small-ones.md)
- [One lost probe passed for a dead server](transport/bug-lost-probe-passes-for-a-dead-server.md)
- [One writer's slow link put off the repairs of the others](transport/bug-anothers-queue-delays-repairs.md)
- [Overload ended writes with `unavailable`](transport/bug-70-overload-says-unavailable.md)
- [Overloaded holders were sent their chunks again](transport/bug-slow-holders-are-sent-chunks-again.md)
- [Ports share a full uplink unequally (partly open)](transport/bug-ports-share-an-uplink-unequally.md)
- [Ports starved behind an uplink, and writers herded after stalls](transport/bug-ports-starve-and-writers-herd.md)
- [Readers of one key cut each other off](transport/bug-readers-cut-each-other-off.md)
- [Repeated offers filled a slow listener's link](transport/bug-repeats-fill-a-slow-listeners-link.md)
- [Sending more while behind slows a small machine, which then loses frames](transport/bug-sending-more-slows-a-small-machine.md)
- [Servers that heard offers but no data were not routed around](transport/bug-75-deaf-to-data.md)
- [Slow readers shut out the other readers of their key](transport/bug-slow-readers-shut-out-a-fast-one.md)
- [Small chunks exceeded a writer's rate bound](transport/bug-small-chunks-exceed-the-rate-bound.md)
- [Too many clients of one key were told `no-majority`](transport/bug-many-clients-are-told-no-majority.md)
- [Under storm control, a writer flooded its link with repairs](transport/bug-throttled-multicast.md)
- [A writer shunned sound servers, since the others seemed to carry tens of gigabytes a second](transport/bug-sound-servers-are-shunned.md)
- [Overflows cut a port's share to nothing, and a writer then stalls for seconds](transport/bug-overflow-closes-a-port.md)
- [With dozens of writers, an overload fed itself for half a minute](transport/bug-questions-crowd-out-writes.md)
- [With multicast lost, writers did not stay with unicast](transport/bug-74-multicast-lost.md)
- [With one server dead, a writer with no rate bound lost half of its goodput](transport/bug-unbounded-writer-floods-its-link.md)
- [Writers that flushed together had nothing settled for seconds](transport/bug-flushing-writers-settle-nothing.md)
- [`status` said `healthy` while multicast or large packets were lost](transport/bug-healthy-without-multicast.md)
- [Second chances spoiled a slow read](transport/bug-second-chances-spoil-a-slow-read.md)
- [A crowd of readers of large chunks gets next to nothing](transport/bug-crowd-of-lone-readers.md)
- [A stale reply shed reads, trials of multicast took 5 s, and small chunks passed each other](transport/bug-three-mends-of-the-last-seeds.md)
- [A writer settles nothing for 4 s while it flushes beside slow links (open)](transport/bug-flush-beside-slow-links.md)
- [Holds, handshakes and requests of reads went round the rate bound](transport/bug-streams-go-round-the-rate-bound.md)
- [Offers and statuses exceeded a small MTU](transport/bug-control-packets-exceed-the-mtu.md)
- [One writer's reordered packets closed the ports to all](transport/bug-reordering-writer-throttles-the-others.md)
- [Overloaded writers stored next to nothing](transport/bug-overload-with-deadlines-stores-nothing.md)
- [Readers of busy hard disks got nothing](transport/bug-readers-get-nothing-from-busy-hard-disks.md)
- [Two crawling holders passed for overload](transport/bug-two-crawling-holders-pass-for-overload.md)
- [A frame came late behind two slow links, on one seed in 25](transport/bug-frames-are-late-behind-two-slow-links.md)
