# A journal apart from the segments

**Problem.** After a crash, a bad record near the end of a file is either a torn write, which is
harmless, or rot in a copy that the log counts on, which must not be forgotten in silence. And an
acknowledgement waits for a note's fsync, which must not stand behind 4 MB writes. Both came from
reading the promises, not from a failure.

**Options.** Only the third was built. The costs of the first two are reasoning and arithmetic.

1. *Everything in the segments, replayed by scanning.* One fsync a chunk. But one bad header hides
   where the next record starts, so recovery must hunt for headers among payloads that may imitate
   them. Concurrent writes leave legal gaps. Telling a torn payload takes hashing the tail. A note
   waits for whatever is being written: 3.8 ms for one 4 MiB write and sync here, at best.
2. *Chunks found by scanning, notes and frees in a log of their own.* Notes are quick. The scan's
   troubles stay, and a free must now be ordered against a later keep across two files.
3. *Segments hold only bytes; a copy exists when a journal says so.* Two fsyncs a chunk, in series.
   Recovery never parses a segment, so torn payloads, imitation headers and stale records cannot
   matter. Any number of lanes can write, and there is one order of changes.

**Choice: 3.** The second fsync costs what a note does: a median of 0.35 ms on a lone store, beside
6.2 ms for keeping a 4 MiB chunk. For a lone 8 KB chunk it is about 0.3 of 0.8 ms, which is the real
price. Under load it is shared.

Pages stand alone and are written twice, so one bad block loses nothing. Each says how much was
synced before it, which is what tells a tear from a loss. Measured bytes written per chunk byte,
notes included: 1.002 to 1.005 at 4 MiB; at 8 KB, 1.054 with 256 in flight and 3.07 with one.

**Restart.** With 1.5 million noted chunks (100 bytes each, on tmpfs) opening took 386 ms. That run
peaked at 155 MiB, of which about 70 (arithmetic) are the benchmark's own latency samples.

**A wrong guess.** "A block is either zeros or was written." Unused space rots too. The test that
flips a bit in each block in turn ran on past the last page, and two flips in an unused pair made
the store give up its identity: safe, but it would have claimed everything again for nothing. A
block within one byte of all zeros now counts as blank.
