# Following a run of any age

**Problem.** The order of commits was [a ring](retire-and-follow.md#following) of 8.4 million IDs, so [followers lost the start of a run](../bugs/interfaces/bug-follow-forgets.md)
after 14 minutes at full load. A follower must get every chunk, from any cursor, in bounded memory, from a table of ten billion records. Programs keep cursors as integers.

| Option | Bytes a record | Weakness |
|---|---|---|
| List the run, then follow the ring | 0 | Repeats, or a set of all IDs in the client. A long listing outlasts the ring |
| The commit's number in each record; catch up by ID | 5 | Catching up is out of order, and a cursor in its middle is two numbers and an ID. Giving commit order instead takes one scan of the run for each page |
| Keep the ring's pages for ever | 18 | A follower reads past all other runs. Retiring frees nothing |
| A row for each commit, by run and number | about 30 | Twice the rows in each checkpoint. A prefix with many inner runs needs a merge of them all |
| **Rows for each run and segment, which name their inner runs** | about 4 | Outer runs keep the names of retired inner ones |

The bytes are arithmetic, but for the last, which a test in `feed.rs` holds under 5.

**Choice.** The last. The commits are cut into segments of at most 256 KiB of IDs and 1,024 rows. Each run in a segment gets a row, keyed by the run and the segment's last number.
It has the run's own chunks, each as its difference from the one before, and the names of the inner runs that have a row. A follower seeks to its run's next row and descends from there,
so its work is in proportion to its run, and one segment bounds the memory. Retiring clears a run's rows as one range. Applying a commit does what it did before, and the rows are made on the checkpoint's thread.

The first version ended a segment at each checkpoint. Voters gave the same answers, but their tables differed, which the test of snapshots forbids, and rightly: equal tables are how a bad copy shows.
Commits that do not fill a segment now wait in one row, the tail, which each checkpoint rewrites.

**What stays.** A retired run's name stays in the rows of the runs around it, about 12 bytes for each segment that it was in. With ten runs at once and IDs of 18 bytes, that is 0.01 bytes a commit by arithmetic, or 3 GB for a whole year at 10,000 a second,
and a follower of the empty prefix reads through it. Removing those names would make a retirement's cost grow with the run, so it would need a sweep in the background. None is built.

## Measured

One voter with no network (`fill DIR 5 retire`, release build, table in memory, four cores of a shared machine, two runs each):

| | The ring | Rows for each run |
|---|---|---|
| Decisions a second | 414,000 to 468,000 | 453,000 to 472,000 |
| The table with 5 million records | 371 MB | 284 MB |
| Left after retiring them | 110 MB | 0 MB |

On three servers, with 8.5 million other commits between a run's first five frames and its last five, a follower gave all ten in order in 0.03 s, and the last five from a saved cursor.
A run of 500,000 chunks took 0.8 s. Both are from a development build, once.

## Data from before

An upgraded table keeps its ring, unwritten, so every cursor that worked goes on working exactly. The order of older chunks is gone. They are given first, by a scan in order of ID.

- The scan must leave out what the feed will give. One spare bit in a record says so, and no record is rewritten.
- The first plan set that bit from each voter's own upgrade on. But voters upgrade at different checkpoints, so a scan that moved between two would miss chunks. The bit is set from the first log entry of a new kind instead.
- A cursor inside the scan must be an integer too. It is 2⁶² plus a hash of the ID. A follower that resumes there passes over the IDs up to that one.
  If it has been retired meanwhile, the follower starts over and warns. Keeping the starting cursor throughout was simpler, but `follow --count N` in a loop would never have advanced.

## After `recover`

A successor inherits the feed with the table, and notes which numbers it has inherited from each earlier log. A cursor among those is exact. A later one goes back to their end, since servers' reports gave those chunks new numbers.
A cursor from a log that this table never saw goes back to the beginning.

A log that has a foreign server refuses listings, but still serves followers: it takes writes, and live analysis should not stop for that.
