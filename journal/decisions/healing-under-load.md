# Healing small chunks beside the writers

## The problem

Under load the cluster rebuilt 900 small copies a second, against 10,000 when idle. Of 34,455 chunks with one copy left, 5,318 were still so after 33 s.

A server that takes writes rebuilds in turns: it starts 2 MiB, waits until that is fetched, synced, claimed and committed, and rests three times as long. That protects
writers from 4 MB chunks, whatever the bottleneck is. But every chunk was charged at least 32 KiB, so a turn held 64 small chunks. A turn's length is then set by the *latency* of three
fsyncs, not by its work, and a loaded cluster with a latency of 50 ms rebuilds 320 a second on each server.

## The options

All in the simulator, with 12 servers, 8,000 writes of 4 kB a second, fsyncs of 4 ms, and three servers killed. This is `workloads/last-copies.toml` with the kill at 16 s; one seed each.

| | Last copies doubled a second | All copies a second | p99 of writes |
|---|---|---|---|
| 64 chunks a turn, as before | 3,700 | 2,950 | 44 ms |
| 512 a turn: the least charge is one block of the disk | 11,000 | 12,700 | 44 ms |
| 512 a turn, and every rest only as long as its turn | 20,400 | 13,750 | 44 ms |

Larger turns are nearly free, because small chunks share fsyncs and log entries. Shorter rests are not free for large chunks, which is what the rests were made for.
So turns hold 512, and the rest is shortened only before a chunk that has one copy left. The server sees that from its map; it cannot see a damaged copy that way, and those rest as before.

## Lost errands

On real processes the first three runs of `last-copies.toml` gave 1,219, 10,777 and 11,705 last copies a second. The slow run took 12 s, which matches the 10 s for which the leader
waited for an errand whose server was finishing others. We guessed that fetches had failed, but later runs had up to 897 overdue errands and no failed fetch. Advice may be lost when a
server changes voters; we did not confirm that. The cure does not depend on the cause: a server works in order, so an errand is given out again once one that was given 300 ms later has finished.

After that, three runs gave 5,427, 10,401 and 11,607 a second, with no frame lost and a p99 of 49 to 95 ms. They were of a debug build, on real multicast and tmpfs, on a machine that was busy with other work.

## While runs are retired

The leader gives a server only so many errands at once. An errand for a chunk that was then retired could never finish, so it held its place for 3 s, after which its server was
avoided for 5 s as if it had failed. A retirement now ends those errands at once. `workloads/healing-while-retiring.toml` has this case.
