# Forwarding, upgrades and lost racks on up to 96 separate servers

## The questions

Today's transport has run only on one machine and in the simulator. There all hosts share a kernel, a clock and their cores, no packet crosses a real
interface with a real queue, and no power cut drops a page cache. 32 cores cannot give 96 servers two cores each. So these questions remain:

1. **Does forwarding keep a writer's link at one copy between real hosts?** Compare it with `--transport fanout`, with the writers' links capped, by the interfaces' own counters. It needs 12 servers and 2 writers.
2. **Does goodput grow with the number of servers?** It needs three sizes, 12, 48 and the target's 96, and one small run on a network whose MTU is 1500.
3. **Do an upgrade, a lost rack, power cuts or partitions cost frames or break a promise,** at three quarters of the peak? Twelve servers in six racks answer that. Only the lost rack is repeated at 96, where eight servers go at once and seven vote.

For each figure: how well does the simulator predict it?
