# No write finishes behind a full uplink whose queue counts packets

**Fix.** [The clocked window](../../decisions/clocked-window.md) replaced the rate controller, and the tests named below now pass. The rest of this entry describes that controller.

**How it showed.** In `scripts/repro/transport/collapse-without-priority`, 24 writers with no rate bound share an uplink of 60 Mb/s that [gives control packets no priority](bug-collapse-without-priority.md).
Its queue is bounded in bytes, so a small packet usually still fits. Give its `tbf` the words `handle 1:`, and add `qdisc add dev up0 parent 1:1 pfifo limit 16`. Control packets then overflow as data does.
These are real processes of 97fe7f1, on a very busy machine.

| The uplink's queue | Runs | Writes acknowledged in 25 s | Packets dropped |
|---|---|---|---|
| The bytes of 8 packets | 1 | 118 | 56% |
| 8, 16 or 64 packets | 4 | None | 84 to 90% |
| 16 packets, with `fanout` | 1 | None | 88% |
| 256 packets | 1 | 211 | 31% |

Where none was acknowledged, most calls said `no-majority`, though no voter was stopped.

**Causes.** The first two were traced in the switch model, with 24 writers and 16 packets. Both come from assuming that overflow spares control packets, and each feeds the other.

1. A port takes the offers' loss for the path's own, and tolerates 1.5 times as much in the data, plus 0.1 (`tolerated_loss` in receiver/congestion/signal.rs). Here the offers overflow too, so more overflow brings more tolerance.
   After 2 s, 1.1 offers were lost for each that arrived, and 1.8 pieces were tolerated. The limit is then hardly ever cut, and grows without bound: by 12 s the median share was over 3 TB/s. The writers send 8 to 11 times what the uplink carries.
2. A member that misses three questions while another server is heard counts as silent. With most questions lost, that happened 3,865 times in 25 s. The writer replaces it, and the new keeper gets the chunk from its start.
   So the uplink stays full of data, but no chunk becomes whole at three keepers.
3. The writers' streams to the voters cross the same queue. In a real run, 88% of its packets were dropped, and the writers' host opened 2,129 TCP connections and resent 7,565 segments.
   606 calls said `no-majority` and 26 `busy`. That fits a writer that [hears no voter for 1.4 s](../consensus/bug-slow-majority-or-none.md), but single calls were not traced.

**Tried.** These are mean MB/s of 8 seeds in the switch model, on an uplink that carries 7.5. The last column is another path: 3 writers, links of 100 Mb/s, and 20% or 30% of all packets lost by chance.

| Change | 24 writers, 8 packets | 16 packets | The same by `fanout` | 8 writers, 16 packets | `fanout` at 20% and 30% loss |
|---|---|---|---|---|---|
| None | 0.01 | 0.04 | 0.00 | 1.6 | 9.2, 7.2 |
| Tolerate at most 0.5 | 0.01 | 0.13 | 0.00 | **0.2** | 9.2, 7.3 |
| Count the offers' loss as 0.05 at most | 0.47 | 0.41 | 0.10 | 4.9 | **7.2, 1.9** |
| Ignore the offers' loss | 0.52 | 0.59 | 0.17 | 5.3 | **3.6, 1.3** |
| Silent after eight questions | 0.15 | 0.39 | 0.30 | 1.8 | 9.3, 7.8 |
| Ignore the offers' loss, and practically never silent | 1.9 | 2.0 | 1.5 | 5.4 | Not run |

None is in. Distrusting the offers' loss slows `fanout` on a lossy path. Eight questions leave the flood as it is, so the voters' streams would fare no better, and a writer would wait longer for a dead server.
A fix must tell overflow from the path's own loss without the offers' help, and let the number of questions follow their loss.

Priority did not help in the model while both classes shared one count (0.3 MB/s on 4 seeds). A queue of its own for control packets was not tried.

**Test.** CI expects `writes_go_on_behind_an_uplink_whose_queue_counts_packets`, in crates/transfer/tests/network/workloads.rs, to fail. It asks for a tenth of the uplink, and gets under a thousandth.
It has no voters, so it shows the stall and not the `no-majority`.
