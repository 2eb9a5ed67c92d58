# Surveys and snapshots that outlast a leader

**Problem.** Finding a dead server's chunks took 21 s for 100 million records, and a new voter's copy 46 s. Each election began both again.
Besides, only 262,144 findings fit in memory, and each further lot cost a pass over the whole table.

## The survey (91cb8ec6)

| Option | Verdict |
|---|---|
| An index by holder | Not built: three more rows for every commit, for a rare question. |
| Put the leader's progress in the log | Not built: the findings would have to go there too. |
| **Every voter surveys its own table, and keeps its own backlog** | Five times the reading, on five machines, and no new message. |

The table is cut at its files' first keys, and six threads of low priority take the parts. They decode only a record's holders. A part names its first
findings and counts the rest, and only that remainder is read again when there is room. So a record is read about twice, however many chunks are short.
A follower that meets rot marks its table and goes on voting, since all voters now meet theirs at the same moment.

`bench-log --records 20000000 --rate 1000` on 32 cores and tmpfs, with all five voters scanning at once: 0.52 s, in one run. That is 26 s for a billion
and 4 minutes for ten billion by arithmetic, if the disk gives 2.2 GB/s. The threads and the short cut were not measured apart, nor was a server that holds a large share of the records.

**Cost.** A voter that restarts reads its whole table, even if it never leads. After an election, the counts in `status` may be too high until the remainders have been read.

The bound on advice rose from 25,600 to 128,000 chunks a second. Whether servers reach that was not measured.

## The copy (72b679cf)

| Option | Verdict |
|---|---|
| The old leader goes on sending | Not built: most elections follow its death. |
| Compare hashes of ranges, as rsync does | Not built: both ends would read again all that was copied. |
| **The new leader sends its recent checkpoints again** | Its cost does not depend on the table's size. |

Rows are replaced whole, and tables do not depend on when they were saved. So replaying another voter's checkpoints from any earlier point gives that voter's rows.
The copy starts over if the new leader's log lacks the receiver's position, if its checkpoints do not reach back far enough, or if the two tables were upgraded from format 8 at different points.
