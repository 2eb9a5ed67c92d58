# Python for analysis, and the other interfaces

**Problem.** In a trial, Dask and xarray read 230 to 360 frames of 16 kB a second, h5py needed a gateway, and each unpickled client held its own threads and sockets.

| Question | Choice | Not chosen |
|---|---|---|
| Zarr and Dask cost about a millisecond a chunk | Up to 8 MiB of frames share a chunk, if none is missing or gaps are filled. Indexing the array goes past Zarr | Always: a gap would fail its neighbours' reads. An option: programs would stay slow |
| Reading into a buffer | Its address through `ctypes`, and one `unsafe` line. Only the caller's thread copies, so nothing is written after Ctrl-C | The buffer protocol, which the stable ABI has only from Python 3.11 |
| When clients share a connection | Like settings, and like contents of the cluster's file and the key | By path alone: a replaced key would go on as the old one |
| Tools that rewrite a file | Drafts on the local disk, within `fs.transaction` | Drafts in the gateway, which would acknowledge what is not durable |
| rclone's times and checksums | Metadata is kept, for one more chunk in such an upload and one more lookup in a read | MD5 as the ETag: it is documented as BLAKE3, and a listing could not give it |
| s3fs-fuse's empty first upload | It is refused, by its user agent. `cat a > b` then stores the bytes | Refusing all empty objects, which other tools mean |

The children of a fork inherit the thread's random generator, and would have drawn the same seeds and workers' names. Those now come from the system.

## Measured

`scripts/interfaces --large 300 --small 20000`, once, with six servers and the client on three cores of a busy Zen 5. Processors bound every figure, so it shows costs and not ceilings.
Writers' bytes were **discarded**. Each cell is the share of Rust's rate, and the client's CPU s/GB.

| | Write 4 MB | Write 16 kB | Read 4 MB | Read 16 kB |
|---|---|---|---|---|
| Rust | 775 MB/s, 0.91 | 10,700/s, 3.2 | 1,082 MB/s, 1.24 | 24,500/s, 2.8 |
| C++ | 97%, 1.06 | 98%, 3.9 | 103%, 1.28 | 60%, 4.4 |
| Python, `bytes` | 107%, 0.78 | 89%, 3.3 | 94%, 1.20 | 82%, 3.0 |
| Python, arrays | 77%, 1.00 | 82%, 4.0 | 101%, 1.03 | 103%, 2.2 |
| Dask | | | 107%, 1.03 | 79%, 3.3 |
| `put`, `get -r` | 81%, 1.48 | 87%, 5.9 | 89%, 1.72 | 18%, 15.5 |
| S3 | 65%, 1.44 | 31%, 9.4 | 75%, 1.39 | 26%, 7.3 |
| The receiver | 56%, 2.61 | 72%, 9.5 | | |

- The worst gap was `get -r` of small files, whose 16 jobs each waited for one. In groups of 32 it went from 4,700 to 8,700 a second, which is 40% of Rust, and from 15 to 8.6 s/GB.
- S3's clients, in Python, shared the three cores.
- Half of the receiver's time went to its spool, since a starved cluster takes over 50 ms. With three servers it got 67% of Rust, and 88% with no spool.
  ZeroMQ's one thread takes 0.28 s/GB, of which 44% is the kernel's copy, and 15% or more the first touch of pages. By arithmetic that caps a receiver at about 4 GB/s, which is about half of a writer that has cores to spare.
