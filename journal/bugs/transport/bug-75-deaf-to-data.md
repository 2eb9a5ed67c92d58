# Servers that heard offers but no data were not routed around

## How it showed

`scripts/repro/transport/multicast-drops-only-data`: with only large multicast packets lost, a 4 MB write failed after 30 s. `scripts/repro/transport/servers-with-small-mtu`: with an MTU of 1,500 on three of eight servers,
nearly every frame was late.

## Cause

Such a member answers, grants credit and asks for repairs, and credit counted as progress. It was replaced only if another member had more, after 1.5 s, and was then a last choice for only 1 s.

## Fix

A member is deaf to data if data has gone to it over 250 ms, and in answer to a later offer it still has no piece but perhaps the short last one. It is not if older data is still reaching it, or the data is
still in the writer's own queue. A first version counted bursts and not their span, and took overloaded servers that had dropped one run of pieces for deaf.

A deaf member is dropped from the transfer, and the writer stops waiting for the lost data to leave its queue. Its server is left out of groups and is the last choice for unicast, for a pause that grows from 2 s to 8 s and that an answer
to a probe does not end. It is never ruled out, so a wrong verdict cannot leave a writer short of servers. If no member of the group has data, the write starts afresh by unicast, and so do all new writes. One tries a group after 1 s, and that gap doubles up to 8 s ([why](bug-crawling-links-pass-for-deafness.md)).

The rule holds with `--transport fanout` too, and so on a unicast cluster. At first it did not, because overloaded servers then passed for deaf and
[a backlog that was slow to clear](../consensus/bug-backlog-starves-the-voters.md) got slower. The span now [grows with the time that the member takes to answer](bug-crawling-links-pass-for-deafness.md).

Multicast that is only throttled, as by storm control, still delivers some pieces, and has [a rule of its own](bug-throttled-multicast.md). `status` and `doctor` [find a small MTU](bug-healthy-without-multicast.md).

## Cost

A write that tries such a server after its pause loses up to about a second in the switch model. A mended server, or mended multicast, is passed over for up to 8 s. Speed on real machines was not measured.

## Test

`a_writer_turns_to_unicast_while_multicast_loses_large_packets` and `servers_that_hear_offers_but_no_data_are_routed_around_until_they_are_mended` in `crates/transfer/tests/network/deafness.rs`.
`fanout_routes_around_servers_that_hear_offers_but_no_data` is the same with `fanout`.
