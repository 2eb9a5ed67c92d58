# No write finishes behind a full uplink whose queue counts packets (open)

**How it showed.** In `scripts/repro/collapse-without-priority`, 24 writers with no rate bound share an uplink of 60 Mb/s that [gives control packets no priority](bug-collapse-without-priority.md).
Its queue is bounded in bytes, so a small packet usually still fits. Give its `tbf` the words `handle 1:`, and add `qdisc add dev up0 parent 1:1 pfifo limit 16`. Control packets then overflow as data does.
These are real processes of 97fe7f1, on a very busy machine.

| The uplink's queue | Runs | Writes acknowledged in 25 s | Packets dropped |
|---|---|---|---|
| The bytes of 8 packets | 1 | 118 | 56% |
| 8, 16 or 64 packets | 4 | None | 84 to 90% |
| 16 packets, with `fanout` | 1 | None | 88% |
| 256 packets | 1 | 211 | 31% |

Where none was acknowledged, most calls said `no-majority`, though no voter was stopped.

**Cause.** Not traced.

**Test.** CI expects `writes_go_on_behind_an_uplink_whose_queue_counts_packets`, in crates/transfer/tests/network/workloads.rs, to fail. It asks for a tenth of the uplink, and gets under a thousandth.
It has no voters, so it shows the stall and not the `no-majority`.
