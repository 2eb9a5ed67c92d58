# What keys cost

`cargo run --release -p chunkcast-net --example costs`, and the same with `-- multicast` inside a network namespace. These are ranges
over eight runs on a 32-core EPYC virtual machine that was busy with other work, when the seal was still AES-GMAC. AEGIS takes about 40%
less for a datagram ([journal](../decisions/ingest-bottlenecks.md)).

| | MTU 1500 | MTU 9000 |
|---|---|---|
| Sealing one datagram | 160 to 310 ns | 490 to 700 ns |
| The same in CPU s/GB, paid by the writer and again by each receiver | 0.12 to 0.22 | 0.06 to 0.08 |
| The seal and the 30 header bytes that serve it, as a share of the link (arithmetic) | 3.1% | 0.5% |
| One thread sending to six by multicast, seal included (four runs) | 1.5 to 2.2 GB/s | 1.9 to 2.6 GB/s |

One TLS stream carries 1.1 to 2.0 GB/s, for 0.5 to 0.9 CPU s/GB at the server and 0.4 to 0.6 at the reader, TCP included. A connection
costs each side 0.3 to 0.5 ms of CPU. Issuing 1,000 credentials takes 0.1 to 0.3 s.
