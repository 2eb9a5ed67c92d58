# One part among cheap peers

A whole cluster fills 32 cores long before any one process is at its limit. `cheap-peers.patch` makes every process but one cheap, and `measure.py` runs the load and prints each kind of thread's cores.
The patch loses data by design, which is why it is no switch of the product. **The figures are not durable.**

```sh
patch -p1 < journal/runs/one-part/cheap-peers.patch && cargo build --release -p chunkcast
python3 journal/runs/one-part/measure.py target/release/chunkcast writer --profile client
python3 journal/runs/one-part/measure.py target/release/chunkcast server --set fabric.mtu=1500
```

| | The real part | A cheap peer |
|---|---|---|
| Writer | Hashes, seals and sends each chunk from a buffer of its own | Seals and sends one buffer, whose digest it knows |
| Server | Reads, opens, copies and hashes every byte, and then discards it | Reads only the first header of each run |

All run the real protocol, journal and log. Every chunk is zeros, must have 1 MiB or more, and travels alone, since a cheap server could not read a batch's list.
With `NO_HASH=1` the real part hashes nothing either. `lane=8.6/20^0.76` means that 20 threads of that name used 8.6 cores, and the busiest 0.76.
`s:` and `c:` mark the cheap servers and clients.
