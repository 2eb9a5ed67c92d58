# `status` said `healthy` while multicast or large packets were lost

## How it showed

With all multicast dropped, writers [sent three copies](bug-74-multicast-lost.md), and `status` said `healthy`. It said the same while a server's port dropped large packets.
The page of `status --listen` said it even with all UDP blocked.

## Cause

`status` [probed each server](../network/bug-healthy-behind-closed-ports.md) with one small unicast datagram, and the page did not probe.

## Fix

Both now make the same probes (`cli/src/doctor/presence.rs`). Each server must return a packet of the full size, and hear one in a random one of its groups. Otherwise the health is `degraded`,
and `network_faults` says why. There is a metric and an alert for it.

The machine that asks may be an operator's, with no multicast and a small MTU. So it sends no larger packets than its own route takes, and if a server does not hear a group, up to three other servers are
asked to send to it. They are on different machines: at first all three could share the machine of the server in question, which was then called deaf untried. Only `doctor` says that this machine's own multicast is lost. The probes end soon after `--timeout`.

## Cost

Two new datagrams, `Bounce` and `Bounced`, which no write uses. About three large packets for each server, for each healthy
`status` and each second of the page, which also opens up to 32 streams. Not measured. A cluster whose multicast is lost for good stays `degraded` until its fabric is set to `unicast`.

Loss of only some packets passes the probes.

## Test

`scripts/repro/transport/healthy-without-multicast`, which needs root, and `servers_that_share_machines_are_each_probed_from_another`.
