# Multicast falls behind unicast on a path that loses only data (open)

**How it showed.** In the switch model, 3 writers send chunks of 500 kB to 7 servers over links of 100 Mb/s. Each server loses a part of the data by chance, and no control packet.
These are mean MB/s over 25 s. It was not run on real processes.

| Loss | Multicast | `fanout` |
|---|---|---|
| 10% | 17 | 11 |
| 15% | 4.0 | 6.5 |
| 15%, with 2 ms of jitter | 3.6 | 6.3 |

**Cause.** Not traced.

**Test.** CI expects `multicast_keeps_up_with_unicast_on_a_path_that_loses_only_data`, in crates/transfer/tests/network/workloads.rs, to fail. It asks for 90% of `fanout`'s goodput over six seeds, and gets 67%.
