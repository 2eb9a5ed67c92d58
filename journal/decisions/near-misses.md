# The near misses: 32 MB, 16 kB and idle memory

**Problem.** On tmpfs, chunks of 32 MB had 62 to 67% of the rate at 4 MB, where the aim is 70%. Chunks of 16 kB had 2.7 times the rate of f7c1d65, where the aim is 3.

**Result.** 32 MB has 69.5%, so it is at the aim within the noise. 16 kB carries 109,000 chunks a second. That is 2.9 times [an earlier figure of f7c1d65](../runs/data-path.md#f7c1d65-and-43f3f837), from another machine.
**Still missed:** the cost of a write of 4 kB, the log with 600 servers, and idle memory. Nothing here helps the ceilings, which keep no bytes.

**Method.** The cases of `scripts/data-path`, shortened to 2.6 or 3 s, on two quiet machines with 32 Zen 3 cores. Slashes separate runs.

## Each change alone

One binary had a switch for each, in a patch that was not kept.

| MB/s | Without | With | CPU s/GB, medians |
|---|---|---|---|
| **32 MB: one job copies while another hashes** | 2,100 / 2,200 / 2,080 | 2,300 / 2,320 / 2,260 | 7.36; 7.47 |
| 32 MB: always striped, after that | 2,300 / 2,320 / 2,260 | 2,400 / 2,400 / 2,280 | 7.47; 8.02 |
| **16 kB: no staging** | 1,560 / 1,693 / 1,586 | 1,676 / 1,799 / 1,751 | 16.10; 14.48 |
| 16 kB: a pooled buffer may be half too large | 1,542 / 1,637 / 1,632 | 1,560 / 1,693 / 1,586 | 15.72; 16.10 |
| 16 kB: the heap in huge pages | 1,560 / 1,693 / 1,586 | 1,603 / 1,777 / 1,622 | 16.10; 15.58 |

Only the bold rows were kept. **They gain nothing on a drive**, where no processor copies the bytes to the file.

The first [had been tried and removed](one-writes-timeline.md#what-gained-nothing). **Wrong guess:** that its result on four cores would hold on 32. There was no core for the second job.
A keeper hashes 32 MB in 13 ms and writes it in 23, by the profile. Two jobs that hand the locks to each other every 256 KiB take nearly the sum.

The looser pool halved the page faults on five busy cores, where batches vary in size. It gained nothing here, and could take half as much memory again.

The profile also showed that each append to a reopened file on tmpfs searched all of it for holes. That was 0.7% of all time at 4 kB, and is mended. It was not timed alone.

## Earlier striping, and one unit for each crate

These ran together, in turn with 001d0494. The star marks a turn in which the cores waited 11 s for the host's, against 1 to 3 in the others.

| | Before | After |
|---|---|---|
| 32 MB, MB/s | 2,272 / 2,304 / 2,288 | 2,384 / 2,240\* / 2,416 |
| 4 MB, MB/s | 3,504 / 3,360 / 3,398 | 3,430 / 2,920\* / 3,446 |
| 16 kB, MB/s | 1,643 / 1,717 / 1,666 | 1,754 / 1,702\* / 1,740 |
| 16 kB, CPU s/GB | 15.16 / 14.70 / 14.92 | 14.57 / 14.55\* / 14.45 |
| 4 kB, CPU µs for each write | 137 / 131 / 138 | 132 / 135\* / 128 |
| `bench-log --servers 600`, thousand a second | 126 / 132 / 120 | 123 / 125\* / 141 |
| A release build, s | 108 | 112 |

A transfer is now striped up to a load of 0.9 once 8 MB are sent, where it was 0.75 after 16. The limit rises with the square, so that chunks of 4 MB are striped about as before.
We take the gain at 32 MB to be this, and that at 16 kB to be the compiler's. With one unit for every crate the build took 227 s, so six large ones keep sixteen.

## What bounds the rest

- **16 kB and 4 kB.** About 24 cores are busy at 16 kB: 8 in the stores, 6 in the servers' loops and lanes, and 4.5 in the voters. The writer's core thread takes 0.77, so it is no longer full.
  At 4 kB none of our functions has over 4% of all time. Half of f7c1d65's cost needs [fewer steps for each chunk](cost-of-a-small-chunk.md#what-is-left), and not faster ones.
- **Idle memory.** In MiB, on five busy cores:

| Resident | Code | New server | With a voter | 24 s after 1.3 GB of writes, and reads | With a voter |
|---|---|---|---|---|---|
| Sixteen units | 37 | 31 | 37 to 38 | 38 and more | 53 and more |
| As kept | 34 | 28 to 30 | 34 to 36 | 37 and more | 53 and more |
| One unit for every crate | 31 | 27 | 33 to 35 | 35 and more | 51 and more |

The kernel maps the program in runs of 128 KiB or more, and parsing the command line touches most crates. So 23 to 31 MiB are files that all processes share.
After the load a server's own memory was 11 to 29 MiB, and 22 to 43 with a voter. It varied more with the machine's load than between builds. On tmpfs, mapped segments come on top.
