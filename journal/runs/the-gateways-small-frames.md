# What bounds the gateway on small frames

`scripts/interfaces` gave the gateway 31% of Rust's rate on writes of 16 kB, and 26% on reads. A profile of the gateway is flat: no function of its HTTP threads has 4% of their time.
But the benchmark's own client, 256 threads of `http.client` in eight processes, cost about twice as much as the gateway.

| CPU µs for each request | Write | Read |
|---|---|---|
| The gateway, in three runs | 109 to 151 | 128 to 143 |
| The benchmark's client, with `http.client` | 266 | 248 |
| The same with bare sockets, as now | 36 | 44 |

These are runs of 12,000 frames on four busy cores of a Zen 5. With the whole cluster on those four cores, the median of three runs of 20,000 rose from 70 to 115 MB/s for writes, and from 101 to 173 for reads. At 250 µs, eight processes that each hold Python's lock can ask for about 32,000 frames a second.
The gateway is unchanged: a higher figure from now on is the benchmark's, and no gain for users.

Not tried: each read asks the log twice, once for the object and once for its metadata.
