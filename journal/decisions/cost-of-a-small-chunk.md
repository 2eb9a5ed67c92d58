# The cost of a small chunk

## The problem

At 16 kB, `one-writer.toml` carried 1.95 times as much as f7c1d65, where the aim is 3. The writer's core thread was never idle: it took 16 µs for each chunk.
[Batches](batches-follow-the-rate.md) had removed what is paid for each transfer, and the profile that was left was flat.

## What each change gained

Figures at 16 kB are from quiet machines with 32 Zen 3 cores, and those at 4 kB from four cores of a busy Zen 5. Costs are CPU s/GB of one thread or function, from `perf`.
Each is one run. At 16 kB, only the first two rows have both figures from one machine.

| Change | Measured | Before | After |
|---|---|---|---|
| Open writes 4,096 to 16,384 (afeccc4d), alone | 16 kB, MB/s | 1,147 | 1,267 |
| The same after the next four | 16 kB, MB/s | 1,312 | 1,544 |
| No trees of calls in the client (5ce7bf72), with IDs inline (7b9500e8) | 16 kB, the writer's core | 0.90 | 0.61 |
| IDs inline | 16 kB, the voters' loops | 2.61 | 2.32 |
| A smaller table of copies (92f993f5), with IDs inline | 16 kB, the servers' loops | 4.30 | 3.76 |
| The index sorts its recent keys only for a listing (92f993f5) | 16 kB, the journal | 0.85 | 0.84 |
| Short last leaves are hashed side by side (1997041c) | 4 kB, the keepers' hashing | 1.58 | 0.57 |
| Staging with streaming stores (a36cf33b) | 16 kB, the store's copying | 0.71 | 0.51 |

The client's later changes (92b502b7, 5ab64b23) and the journal's (92d20446) were too small to measure apart.
Up to 92f993f5, the simulator gave the same goodput and waits to the nanosecond for `chaos.toml` and `log-overload.toml`.

All together, with the voters' and the network's changes up to bf31aa5a, 16 kB carried 1,547 / 1,440 / 1,520 MB/s, in turn with 563 / 482 / 588 at f7c1d65.
That is **2.7 times, where the aim is 3**. The writer's core thread is still full, and 25 of the 32 cores are busy.

A write of 4 kB, with eight servers and two writers on the four cores, took 236 / 216 / 227 µs at f7c1d65, 159 / 158 / 176 at bdf74079, and 168 / 146 / 155 at 92d20446.
That is **0.68 of f7c1d65, where the aim is a half**, and this page's share of it is within the noise. Voters take a third, the servers' loops a quarter, and the stores a quarter.

## What gained nothing

- A pool of their own for staging buffers (92f993f5, removed in a36cf33b) was to keep them in the cache. Copying cost 0.70 before and 0.71 with it.
- A heap that never gives memory back carried 1,613 MB/s against 1,544, and one in huge pages 1,666. Both are near the noise, and would keep an idle server large.

## What is left

Nearly all of it is cache misses: a copy passes through a dozen queues and maps on three threads, twice. One job, claim and record for a whole batch would remove them.
That is what a [series](../../docs/guide/series.md) does, so it was not built a second time.
