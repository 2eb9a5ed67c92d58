# A snapshot that the log need not outlast

**Problem.** A snapshot was a frozen copy of the table, and its receiver then caught up from the log. The leader keeps at
most 1 GiB of log, in memory, which is 9 minutes at 10,000 chunks a second and about one at 80,000. One shift took 6 to 8
minutes to copy. With two shifts kept, the log was gone when the copy ended, so the copy began again, for ever. A frozen copy
also pins every file that it covers, so retiring a run freed nothing while one was being sent.

| Option | Log needed | Weakness |
|---|---|---|
| Keep more log, on disk | as long as the copy takes | Its space grows with the table and with the load, on the disk that must never fill. The receiver then has minutes of claims to apply at the rule's pace. |
| Copy the table's files, in rounds, until few are new | one short round | Quickest for the bulk. But compaction rewrites files, so a round can be as large as the last. It would copy rot unread, tie the wire to the format on disk, and the simulator's tables have no files. |
| Copy runs that are finished first | as long as the open runs take | One huge run defeats it. |
| **Copy the live table, and send each checkpoint along** | a few seconds | The order of reads and checkpoints must be exact. |

Only the last was built; the others were judged on paper.

**Choice.** Page reads now run in the checkpoints' lane, so the two have one order, and they are sent in that order. A row
that was read before a checkpoint is corrected by it, and a row that was read afterwards has it already. The receiver drops
changes to keys that it has not reached, which keeps the copied rows apart from all others, so they are written once.
A checkpoint is about 70 bytes a chunk, against 200 in the log, and the receiver need not run the rule on it.

**What went wrong.** The first version stopped forwarding when the leader had read its last page. With a slow receiver, the
pages in flight and the last large write then took longer than the test's three seconds of log, and the voter was replaced only
at the fourth attempt. Forwarding now goes on until the receiver has stored the last copied row.

**What is left.** A new leader started the copy again from the beginning, until [it learnt to go on](walks-that-outlast-a-leader.md). The measurements are in [journal/runs/log.md](../runs/log.md).
