# Timing one writer, one server or one reader

A model carried 11 to 14 GB/s from one writer to one server, but `bench` could not show such a rate. One disk takes three copies
of about 1.2 GB/s, tmpfs adds about 1.9 CPU s/GB that a drive does by DMA, and readers had only a fixed rate.

## Where the bytes are dropped

| Option | |
|---|---|
| A switch in the store | It would be in the product, one setting away from losing data |
| Files on tmpfs | The copy and the page faults are measured too: 5.5 against 3.7 CPU s/GB in the last and second rows below |
| **A disk in the laboratory whose segment files have only a size** | The server runs unchanged, and a build without `lab` lacks it |

I assumed that a run with no readers and no faults never reads a chunk. That was wrong. With 8,000 writes of 16 kB in flight on four
cores, servers read dropped copies and began to heal them: 58 CPU s/GB and 8,675 lost frames, against 33 and none with the bytes kept.
Such a run now fails and says that its figures are void. Scrubbing would do the same after a minute, hence the limit of 45 s.

## One server

| Option | |
|---|---|
| Two of three keepers skip the MAC, the copy and the hash | Needs switches all along the product's receive path |
| A script in place of the writer and the log | Must follow every change of the protocol, and leaves out the work of claims |
| **Three servers, so that each takes every byte** | Nothing is faked. It needs three servers' cores, so `cores_busy` says if the machine was the limit |

For reads, the readers' namespaces have no route to the other two servers. So the client's real fetcher is used, and the report gives
`server:0`'s share by the servers' own counters. Each of the three is a voter too, which adds to its work.

## The load generator

In a profile, making a payload took 0.06 CPU s/GB and the client's hash of it 0.18, both on the generator's workers. So four workers
would be over half busy at 10 GB/s. There are now up to 12, one for each 8 MB in flight, and never fewer than before. The thread that
keeps time took about 4 µs a write, so it should carry 240,000 a second. These are by arithmetic: no run has come near them.

## First figures

One run each, on four Zen 5 cores of a busy machine, in a release build without LTO. The cores limit all of them, so they show only that
the workloads run.

| Workload | MB/s | CPU s/GB | Cores: all | Of the part |
|---|---|---|---|---|
| `ceiling-writer`, not durable | 623 | 6.0 | 3.5 | 0.7 |
| `ceiling-server`, not durable | 959 | 3.7 | 3.5 | 0.8 |
| The same at MTU 1500 | 634 | 5.2 | 3.2 | 0.8 |
| `ceiling-reader` | 860 | | 2.8 | 1.0 |
| `ceiling-server-reads` | 997 | | 2.9 | 1.3 |
| `ceiling-server`, with the bytes kept on tmpfs and read back | 698 | 5.5 | 3.6 | 1.0 |

## Using `disk.discard`

`disk.discard` is refused with readers, faults, retiring or repeated writes, in the simulator, and for over 45 s with the drain. A run in
