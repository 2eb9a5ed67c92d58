# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice,
and what failed on the way. Figures are as they were on the day; [docs/](../docs) has the newest.

## The whole

- [Five trade-offs, each built both ways](decisions/trade-offs.md)
- [Members and orders on most servers](decisions/catalogue.md)
- [One active version, kept in the catalogue](decisions/versions.md)
- [Checking the promises from outside](decisions/outside-checks.md)

## Moving a chunk

- [Choosing the candidate groups](decisions/candidate-groups.md)
- [Credit: a limit and a pace](decisions/credit.md)
- [Credit against an advertised rate with loss-driven windows](decisions/rate-against-credit.md)
- [Rate control outside its own harness](decisions/rate-control-under-noise.md)
- [A congestion controller that passes on every seed](decisions/congestion-control.md)
- [Who asks for repairs, and by which path](decisions/nack-path.md)
- [Resending against Reed-Solomon parity](decisions/parity.md)
- [When a spare is promoted](decisions/hedging.md)
- [Each byte once with no multicast: a chain against dealt bursts](decisions/each-byte-once.md)
- [Chains at full size: lanes for forwarding, and when to doubt a forwarder](decisions/chains-at-full-size.md)
- [Narrowing against always six wide](decisions/narrowing.md)
- [Slow spares, crawling keepers, dead racks, and starting narrow](decisions/spares-and-dead-racks.md)
- [Receivers nap while data is dense](decisions/napping-receivers.md)
- [One writer on many cores: sending lanes against shards](decisions/sending-lanes.md)
- [A server's receive path: streaming stores, and two threads that take turns](decisions/receive-path.md)
- [Sealing datagrams, and refusing replays without trusting clocks](decisions/datagram-replays.md)
- [Runs, statuses and windows: what the data path and the transport agree on](decisions/runs-statuses-and-windows.md)
- [One clocked window in place of the rate controller](decisions/clocked-window.md)
- [A port's budget, and the depth of its buffer](decisions/a-ports-budget.md)
- [The worst drawn cases, by cause](decisions/worst-cases.md)
- [The national laboratory's slow start, and a slow port that nobody saw](decisions/a-fast-start.md)
- [Spikes of delay are no queue](decisions/spikes-of-delay.md)
- [Links that slow down, chains that lose packets, and servers that were deaf](decisions/slow-links-and-lossy-chains.md)
- [One cost, one judge, and turns](decisions/one-judge.md)
- [Lanes for every writer, and the other ways in](decisions/lanes-for-every-writer.md)
- [Receiving lanes, and what a byte costs a server](decisions/receiving-lanes.md)
- [Stream lanes](decisions/stream-lanes.md)
- [Batches follow the writer's rate](decisions/batches-follow-the-rate.md)

## Deciding who holds it

- [One way to become a holder, and one way to lose a copy](decisions/one-path-to-the-log.md)
- [The placement rule, and what the model says of it](decisions/placement-rule.md)
- [The holders tell the writer, by datagram](decisions/who-tells-the-writer.md)
- [A shorter manual](decisions/the-manual.md)
- [Waits and costs that safety brings](decisions/waits-and-costs.md)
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
- [Recovery without guessing](decisions/recovery-without-guessing.md)
- [Recovering when the voters' disks are lost](decisions/recovery.md)
- [`recover` as an election among the servers](decisions/recovery-election.md)
- [After a recovery, no name is freed unasked](decisions/doubtful-runs.md)
- [The log with 600 servers, and with few large chunks](decisions/log-with-many-servers.md)
- [A busy log works in cycles](decisions/log-in-cycles.md)
- [One record's work for a chunk's three claims](decisions/joined-claims.md)
- [Small chunks from many slow hosts](decisions/many-slow-hosts.md)
- [No disk on the thread that commits](decisions/lookups-off-the-log.md)
- [Surveys and snapshots that outlast a leader](decisions/walks-that-outlast-a-leader.md)
- [A punctual leader is missed sooner](decisions/punctual-leaders.md)
- [Failing over in tens of milliseconds](decisions/quick-failover.md)
- [One rule for slow leaders: a race](decisions/racing-the-leader.md)
- [Followers that are left behind, and three tests that had been eased](decisions/followers-left-behind.md)
- [Two empty or damaged voters need no operator](decisions/empty-and-damaged-voters.md)
- [A roll call does without servers that include no copyset](decisions/copysets.md)
- [Seven voters in a large cluster](decisions/seven-voters.md)
- [A start with three bad disks uses all the evidence](decisions/three-bad-disks.md)
- [New runs take writes during `recover`](decisions/new-runs-during-recover.md)
- [Two ways to cast better doubt, as tried in the model](decisions/a-list-of-runs.md)
- [Late copies: what a mark's age, a decision and a seal's count prove](decisions/late-copies.md)
- [Putting back files and frames, not chunks](decisions/putting-back.md)
- [When a drained server loses its vote](decisions/votes-of-drained-servers.md)

## Keeping it

- [A journal apart from the segments](decisions/store-journal.md)
- [How the store writes](decisions/store-writes.md)
- [Segments that belong to one run, against an allocator of extents](decisions/segments-or-extents.md)
- [Freeing files without holding up syncs](decisions/freeing-files.md)
- [Knowing which servers are full](decisions/fullness.md)
- [Several disks in one server](decisions/several-disks.md)
- [Hard disks, and many disks in a server](decisions/hard-disks.md)
- [The store's share of a large write](decisions/large-writes.md)
- [Copies that were signed together share a receipt](decisions/shared-receipts.md)
- [Healing and scrubbing follow the hardware](decisions/healing-follows-the-hardware.md)
- [Moving the copies of whole chunks](decisions/moving-whole-chunks.md)
- [The log records every place of an archive](decisions/every-place-counts.md)
- [Holds are in the log](decisions/holds-in-the-log.md)
- [A run is sealed by a quiet spell that `tier` has seen](decisions/quiet-spells.md)

## Speed and scale

- [An archive behind the cluster](decisions/the-archive.md)
- [Clients hold the runs that they use](decisions/holding-runs.md)
- [Scrubbing archives](decisions/scrubbing-archives.md)
- [Fair shares for beamlines](decisions/fair-shares.md)
- [Fast hosts: 20 GB/s from a writer, and 15 into a server](decisions/fast-hosts.md)
- [Fewer statuses for a fast writer](decisions/fewer-statuses.md)
- [Control traffic at 400 GB/s](decisions/control-traffic.md)
- [Following the bottleneck of flat-out ingest](decisions/ingest-bottlenecks.md)
- [Groups of followers](decisions/groups-of-followers.md)
- [Healing and scrubbing use what is spare](decisions/healing-uses-what-is-spare.md)
- [Large chunks at and above the disks' peak](decisions/disks-at-their-peak.md)
- [Levelling ports by what their writers get elsewhere](decisions/levelling-ports.md)
- [Limited keys, and revoking them](decisions/limited-keys.md)
- [Revoking a server's key in a running cluster](decisions/revoking-a-server.md)
- [Overload that fed itself, and the window that ended it](decisions/overload.md), with oldest first against newest first
- [Python for analysis, and the other interfaces](decisions/python-for-analysis.md)
- [Quotas](decisions/quotas.md)
- [Ten thousand small writes a second](decisions/small-writes.md)
- [The cost of a small chunk](decisions/cost-of-a-small-chunk.md)
- [The near misses: 32 MB, 16 kB and idle memory](decisions/near-misses.md)
- [What 600 servers showed that the simulator did not](decisions/scale.md)
- [What a byte costs on its way in](decisions/cost-of-a-byte.md)
- [What bounds a shift](decisions/what-bounds-a-shift.md)
- [Ingest on a full machine](decisions/a-full-machine.md)
- [Who bears a shortfall](decisions/who-bears-a-shortfall.md)
- [Every processor second of a gigabyte](decisions/every-second-of-a-gigabyte.md)
- [What bounds durable ingest](decisions/what-bounds-durable-ingest.md)
- [Where a large write's time goes](decisions/one-writes-timeline.md)
- [Where the slowest requests came from](decisions/slow-requests.md)
- [Writing a chunk while it arrives](decisions/writing-while-arriving.md), with the timeline of one write
- [Ingest has the first claim](decisions/ingest-first.md)

## The laboratory

- [A switch model fast enough for Larkspur](decisions/switch-model.md)
- [The relay: many threads, one model](decisions/relay-threads.md)
- [Giving the simulator processors](decisions/simulated-processors.md)
- [The upper layers in the simulator](decisions/upper-layers-in-the-simulator.md)
- [Judging a history](decisions/judging-histories.md)
- [Clusters on one machine](decisions/local-clusters.md)
- [CI's stages run side by side](decisions/parallel-ci.md)
- [Timing one writer, one server or one reader](decisions/timing-one-part.md)

## For users and operators

- [The Python binding](decisions/python-binding.md)
- [A writing path in Python that guesses nothing](decisions/python-writing-path.md)
- [The mount, and a series as an HDF5 file](decisions/mount.md)
- [Files in parts, and a gateway with no state](decisions/files-in-parts.md)
- [The detector's receiver](decisions/detector-receiver.md)
- [The receiver's cores, and their simulation](decisions/receiver-cores.md)
- [A witness carries a Stream V1 series to the next receiver](decisions/receiver-witness.md)
- [Watching a cluster](decisions/watching-a-cluster.md)
- [Naming what is slow](decisions/naming-what-is-slow.md)
- [Series: frames in chains of packs](decisions/series.md)
- [Verified ranges](decisions/verified-ranges.md)
- [The C library](decisions/c-library.md)
- [Following a run of any age](decisions/following-any-run.md)
- [Waking followers](decisions/waking-followers.md)
- [Telling a bucket from the gateway's name](decisions/s3-host-names.md)
- [Host names that are slow, gone or changed](decisions/host-names.md)
- [How a slow S3 completion says that it has failed](decisions/late-failures-of-s3-completions.md)
- [The mount's names and waits](decisions/mount-names-and-waits.md)
- [Python removes routes](decisions/python-removes-routes.md)
- [A receiver keeps its connections, and says little on them](decisions/receiver-keeps-its-connections.md)

## Runs

Measurements and checks of past commits.

- [A newcomer's trials](runs/newcomers-trial.md)
- [The bugs since 0.3.0, and what became of each](runs/bugs-since-0.3.0.md)
- [An outside check after the first fixes of 0.4.0](runs/check-after-the-first-fixes.md)
- [Release 0.3.0: each target, and what is open](runs/release-0.3.0.md)
- [Where the time goes, at 3e015efd](runs/where-the-time-goes.md)
- [The slow jobs of `scripts/test --all`, at c3218d3d](runs/every-slow-job.md)
- [The outside check after the last fixes, at 2fc36d84](runs/last-outside-check.md)
- [Tests changed since 3e015efd](runs/tests-changed-since-3e015efd.md)
- [Breaking the fixes to acknowledgements, orders, cookies and marks](runs/breaking-the-core-fixes.md)
- [A review of the code from 3e015efd to c3218d3d](runs/review-since-3e015efd.md)
- [Why the last new seeds and cases of 0.3.0 failed](runs/last-seeds.md)
- [Breaking the changes from c3218d3d to dc79c858](runs/breaking-the-last-changes.md)
- [A review of the product's source at 18e66cc1](runs/code-review.md)
- [A table of 100 million records, and the rate of healing](runs/hundred-million-records.md)
- [An attempt to get round limited keys, revocation and quotas](runs/getting-round-rights.md)
- [Are the edited fault tests as strict as before?](runs/edited-fault-tests.md)
- [Breaking fetched rows, resumed copies, moves and surveys](runs/breaking-lookups-copies-and-moves.md)
- [Breaking the catalogue and the election](runs/breaking-the-election.md)
- [Breaking failover, the shorter control traffic and the end of the log](runs/breaking-failover-and-control.md)
- [Breaking joined claims, many disks and chains](runs/breaking-the-log-disks-and-chains.md)
- [Breaking the mends of the worst cases](runs/breaking-the-worst-cases.md)
- [Breaking versions, the store's second write and revoked servers](runs/breaking-versions-and-the-store.md)
- [The last check of the new recovery](runs/last-check-since-3e015efd.md)
- [The check after the changes to the transport](runs/check-after-the-transport.md)
- [The check after upgrades under load and revoked servers](runs/check-after-the-upgrades.md)
- [Breaking the receiver](runs/breaking-the-receiver.md)
- [Checking the promises near and past capacity](runs/promises-under-load.md)
- [Checks of the promises, up to fcecef5](runs/checks-up-to-fcecef5.md)
- [Following the disaster page under load](runs/following-the-disaster-page.md)
- [Forwarding, upgrades and lost racks on up to 96 separate servers](runs/forwarding-on-separate-machines.md)
- [Idle cores at the ceilings](runs/idle-cores-at-the-ceilings.md)
- [Overload, as measured up to fcecef5](runs/overload.md)
- [Performance](runs/performance.md)
- [Power cuts with bad disks, and a log's first opening](runs/power-cuts-with-bad-disks.md)
- [The gateway against ceph/s3-tests](runs/s3-tests.md)
- [What keys cost](runs/what-keys-cost.md)
- [Reading seats, probation, quotas and dismissals for faults](runs/breaking-seats-probation-and-quotas.md)
- [Runs of the outside check](runs/outside-check-runs.md)
- [Runs on separate machines](runs/many-machines.md)
- [Scale](runs/scale.md)
- [The baseline](runs/baseline.md)
- [The campus in the simulator, and the transport's evidence](runs/campus.md)
- [The checks before release 0.2.0](runs/release-checks.md)
- [The clocked window and the lanes, on separate machines](runs/window-on-separate-machines.md)
- [The congestion matrix](runs/congestion-matrix.md)
- [The data path, against f7c1d65 and Ceph](runs/data-path.md)
- [The figures of 33c2cdb5](runs/final-figures.md)
- [The new layout, names and seams changed no behaviour](runs/groundwork.md)
- [The three failures that bite at scale](runs/three-failures.md)
- [What bounds the gateway on small frames](runs/the-gateways-small-frames.md)
- [What the fixes between fcecef5 and f7c1d65 cost](runs/cost-of-the-fixes.md)
- [Tests that the fixes since 4a446ef2 changed](runs/tests-changed-since-4a446ef2.md)
- [Tests that the fixes since 546d61ff changed](runs/tests-changed-since-546d61ff.md)
- [Independent tests since 546d61ff](runs/independent-tests-since-546d61ff.md)
- [Independent tests since 1249453d](runs/independent-tests-since-1249453d.md)
- [Breaking doubtful runs](runs/breaking-doubtful-runs.md)
- [Breaking the Python path](runs/breaking-the-python-path.md)
- [Breaking the fixes for archives](runs/breaking-the-archive-fixes.md)
- [What the fixes since 4a446ef2 cost](runs/cost-of-the-fixes-since-4a446ef2.md)
- [What the fixes since 3e015efd cost](runs/cost-of-the-fixes-since-3e015efd.md)
- [The transport and the log, measured against 3e015efd](runs/after-the-transport.md)
- [The shift, the national laboratory and unseen seeds, after the worst cases](runs/after-the-worst-cases.md)
- [The figures of 0.3.0](runs/figures-of-0.3.0.md)
- [What the placement log can take](runs/log.md)
- [When a server fails](runs/tails.md)
- [Why goodput sank under overload on 40 machines](runs/overload-on-many-machines.md)

## One file for each bug

[The bugs](bugs/README.md) are listed by area. [The known issues](../docs/reference/known-issues.md) says which are open.
