# Multicast falls behind unicast on a path that loses only data

**Fix.** [The clocked window](../../decisions/clocked-window.md) replaced the rate controller, and the tests named below now pass. The rest of this entry describes that controller.

**How it showed.** In the switch model, 3 writers send chunks of 500 kB to 7 servers over links of 100 Mb/s. Each server loses a part of the data by chance, and no control packet.
These are mean MB/s over 25 s. It was not run on real processes.

| Loss | Multicast | `fanout` |
|---|---|---|
| 10% | 17 | 11 |
| 15% | 4.0 | 6.5 |
| 15%, with 2 ms of jitter | 3.6 | 6.3 |

**Cause.** Heavy loss that spares the offers passes for a [shallow buffer's](bug-ports-share-an-uplink-unequally.md) overflow. A port saw 0.17 pieces lost for each that arrived, and tolerated 0.13 on average.
Loss that spares the offers counts as the path's own only after [the rate has fallen to a fifth](bug-78-random-loss-passes-for-overflow.md), and five intervals in six had no such verdict. So a writer's share stays at 1 to 2 MB/s, by either transport.
The ports are then the bottleneck. That probably costs multicast more because it goes at the least of its members' shares, but this step was not traced.

**Tried.** With at least 0.3 tolerated, multicast carries 17.3 MB/s and `fanout` 10.2, in place of 4.3 and 6.5 (8 seeds). That confirms the cause, but is no fix, since every full link would then be driven to that much overflow.

**Test.** CI expects `multicast_keeps_up_with_unicast_on_a_path_that_loses_only_data`, in crates/transfer/tests/network/workloads.rs, to fail. It asks for 90% of `fanout`'s goodput over six seeds, and gets 67%.
