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

## The rules in detail, as of 0.3.0

### Recovery

A restart verifies the whole checkpoint and replays the journal after it, about 32 MiB at most. Before its first write it also
looks into each segment file, with two small reads. Nothing is appended to an old segment.

If the *last* pages are zeroed outright, the mark is lower, and the log sees a rollback. So the store
frees and overwrites nothing until the log has admitted it. If the disk keeps its incarnation, the
journal covers every claim. What lies past its end was then never claimed, or was moved there by compaction, and is adopted if the chunk's
old place is gone. If it does not, every whole record past the end becomes an undecided copy again, and the log decides about each.
A disk on which an old place was overwritten gives up its incarnation until every copy from there is found. After any loss of pages, the server goes through the retirements again.

A disk with a damaged `standing`, or a segment that is missing or cut short, registers as a new incarnation too. A file with a segment's name that does not begin like one is left alone.
Before a new incarnation is saved, every retirement is carried out and forgotten, since a successor log may have freed the name. A full disk hides those copies until it can free them, and leaves the forgetting to the first chunk of that name.

### When the disk misbehaves

- **Rot in a chunk** is found by every read. Keeping the chunk again replaces the copy.
- **Full, or out of inodes:** chunks are refused until space returns. If something else takes the
  reserve, 64 journal pages that were allocated ahead still serve notes and frees. The last 24 are kept for retirements and identities, and half of those for a start.
  After those, an identity goes to `standing`, and a retirement makes room by deleting the segments that hold only retired runs. One that finds none waits, and holds up no other. A full disk opens.
- **A failed write or sync** ends all writing until a restart, and is never retried. Reads go on,
  but the server lets itself be fenced.
- **A damaged index, a mount over the folder, or a file of the segments, journal or index that vanishes or shrinks** is treated likewise. A failed store confirms no copy.
  Each append checks its own file. Names and lengths are checked every 2 s for the index and the journal, and for 64 segments a second.
- **Each scrub** begins by reading the index and the journal past the caches. It mends the journal with a checkpoint, and writes a copy with a rotten header again. A damaged label is written again within 2 s.
  Where direct I/O is not in use, a segment's cached pages are dropped before each read.
- **A shortage of descriptors or memory** only delays the job that meets it.
- **A disk is hung** once its oldest job has neither ended nor advanced for 60 s. After 2 s its writes go to the server's other disks.
- **A read-only file system** is treated likewise, and the server starts on it.
