# Under storm control, a writer flooded its link with repairs

## How it showed

`scripts/repro/multicast-throttled`: the switch passes only so much of a writer's multicast. At 10 Mb/s, ten frames of 4 MB were all late, and the writer sent 6 GB for them.
At 1 Mb/s, a single `put` failed after 10 s. With `--transport fanout` none was late.

## Cause

Storm control drops packets and builds no queue, so the servers took the loss for the path's own and did not lower the pace enough. Some pieces got through, so no member was
[deaf](bug-75-deaf-to-data.md), and the writer repaired for as long as it took.

## Fix

A transfer to a group is *throttled* once its repairs have cost more than unicast would: they have gone on for 250 ms, outnumber the pieces sent, and are over three times what the best member has.
The write starts afresh by unicast, and the writer stays with that as in bug 75. The other writes under way that have needed repairs follow at once. Without that, 3 seeds of 40 still had late writes.

## Cost

A path that loses over three quarters of all data, unicast too, gets three copies for a second or more. Each trial of a group wastes up to a second of one write. No format changed.

A switch that passes most of the load makes the writer go back and forth. In the switch model the slowest write then took up to 2.5 s if three copies nearly filled the writer's link, and over 2 s on 1 seed of 100 if they
filled half of it. `status` and `doctor` send too little to meet the limit, so keep storm control off as [deploy.md](../docs/deploy.md) says.

## Test

`a_writer_turns_to_unicast_while_multicast_is_throttled` in `crates/transfer/tests/network/deafness.rs`, and the script, which needs root.
