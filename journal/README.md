# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice,
and what failed on the way. Figures are as they were on the day; [docs/](../docs) has the newest.

## The whole

- [The baseline](baseline.md)
- [Five trade-offs, each built both ways](trade-offs.md)
- [Bugs found](bugs-found.md)
- [Checking the promises from outside](outside-checks.md)
- [Checking the promises near and past capacity](promises-under-load.md)

## Moving a chunk

- [Choosing the candidate groups](candidate-groups.md)
- [Credit: a limit and a pace](credit.md)
- [Credit against an advertised rate with loss-driven windows](rate-against-credit.md)
- [Rate control outside its own harness](rate-control-under-noise.md)
- [A congestion controller that passes on every seed](congestion-control.md)
- [Who asks for repairs, and by which path](nack-path.md)
- [Resending against Reed-Solomon parity](parity.md)
- [When a spare is promoted](hedging.md)
- [Narrowing against always six wide](narrowing.md)
- [Receivers nap while data is dense](napping-receivers.md)
- [One writer on many cores: sending lanes against shards](sending-lanes.md)
- [A server's receive path: streaming stores, and two threads that take turns](receive-path.md)
- [Sealing datagrams, and refusing replays without trusting clocks](datagram-replays.md)

## Deciding who holds it

- [One way to become a holder, and one way to lose a copy](one-path-to-the-log.md)
- [The placement rule, and what the model says of it](placement-rule.md)
- [The holders tell the writer, by datagram](who-tells-the-writer.md)
- [A retry must hear from its holders](retries.md)
- [Batching claims without a timer](claim-batching.md)
- [Offering the log more than it can commit](log-overload.md)
- [Slow is not dead](slow-is-not-dead.md)
- [A window of questions for each server](questions-per-server.md)
- [Reads without a leader](reads-without-a-leader.md)
- [A share for each key](client-shares.md)
- [Keeping 288 million records](placement-table.md)
- [Clearing a run's records without tombstones](clearing-ranges.md)
- [A snapshot that the log need not outlast](live-snapshots.md)
- [Room for the log](room-for-the-log.md)
- [Driving raft-rs without its Ready loop](driving-raft.md)
- [A voter on an old disk](old-disks.md)
- [When a voter's own disk hangs, rots or fills](voters-own-disks.md)
- [Finding what a dead server held](healing-and-fencing.md)
- [Healing small chunks beside the writers](healing-under-load.md)
- [Retiring a run, and following one](retire-and-follow.md)
- [Signed retirements, without limit](signed-retirements.md)
- [An identity for each founding](foundings.md)
- [Recovering when the voters' disks are lost](recovery.md)

## Keeping it

- [A journal apart from the segments](store-journal.md)
- [How the store writes](store-writes.md)
- [Segments that belong to one run, against an allocator of extents](segments-or-extents.md)
- [Freeing files without holding up syncs](freeing-files.md)
- [Knowing which servers are full](fullness.md)
- [Several disks in one server](several-disks.md)

## Speed and scale

- [Following the bottleneck of flat-out ingest](ingest-bottlenecks.md)
- [Writing a chunk while it arrives](writing-while-arriving.md), with the timeline of one write
- [Where the slowest requests came from](slow-requests.md)
- [Overload that fed itself, and the window that ended it](overload.md), with oldest first against newest first
- [Large chunks at and above the disks' peak](disks-at-their-peak.md)
- [Ten thousand small writes a second](small-writes.md)
- [What 600 servers showed that the simulator did not](scale.md)
- [Why goodput sank under overload on 40 machines](overload-on-many-machines.md)

## The laboratory

- [A switch model fast enough for Larkspur](switch-model.md)
- [The relay: many threads, one model](relay-threads.md)
- [Giving the simulator processors](simulated-processors.md)
- [Judging a history](judging-histories.md)
- [Clusters on one machine](local-clusters.md)

## For users and operators

- [The Python binding](python-binding.md)
- [Files in parts, and a gateway with no state](files-in-parts.md)
- [The detector's receiver](detector-receiver.md)
- [Watching a cluster](watching-a-cluster.md)
