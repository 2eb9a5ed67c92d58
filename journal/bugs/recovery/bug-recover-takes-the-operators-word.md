# `recover` took an empty folder for a lost disk, and must take `--lost` on trust

## How it showed

- A disk was not mounted during `recover`, an empty folder was in its place, and [nothing remembered the mount](bug-04-late-mount.md). A chunk whose last copy was on it was `not-found`, and its ID could take other bytes.
- `recover --lost` is run on both sides of a cut, and each names the other side. Both logs open and acknowledge different bytes for one ID. When the cut heals one yields, and its copies are kept as unexplained.

## Cause

An empty folder was how the operator said that a disk is lost, though it is also what a failed mount leaves.

## Fix

A shut successor gives no session to a server with an empty disk until that disk is named in `--lost`. `recover` exits 4 and lists such disks.

| Option | Weakness |
|---|---|
| Check in the command alone | A server that starts after the command passes unasked |
| Admit the server, and leave its report out | The folder then has a session, so after an interruption the next successor takes it for an old disk. Healing would also write beneath the mount point |
| **Admit it only on the operator's word** | Its other disks are not read until then |

We had argued that asking is useless, since the same operator would answer. But to name a disk takes a look at it, and to say nothing does not.

## Cost

Every recovery after a lost disk needs `--lost`. Scripts that ran `recover --yes` alone exit 4.

## Both sides of a cut

`recover` declares silent servers lost only if it reaches the machines of most servers that are not drained, or of half with the lowest number among them (`check_reach` in `admin/src/recovery/election.rs`). Two sides of one cut never both do.
On the other side the successor stays shut, and serves the chunks that it has found.
At first that successor was not told the count of servers either, and of two halves it could be the one to which the other yields. The cluster then stayed shut when the cut healed. Both are mended.

A machine counts if its server answers, or if it refuses the connection, since its server then does not run. Counting only running servers was weighed.
It would make every recovery from the loss of most disks wait for empty stand-ins, and still not stop an operator who starts those on each side.

That wait remains where most machines are destroyed: the operator starts servers with empty folders in their places.

## Since the election

A successor no longer frees what it does not know, so a false `--lost` leaves a run [doubtful](../../decisions/doubtful-runs.md), and the servers' chunks return with them.
Two sides of a cut cannot both have [a majority of promises](../../decisions/recovery-election.md). The check of reach now guards only the case with none.

## What cannot be fixed

Split the servers into A and a smaller B. Whether B is destroyed or only cut off, A has the same disks, the same command and the same silence. To wait in both cases would make the loss of one server final.
So a run that only B has looks new. If B has most of the old voters, their log denies the new one's chunks until the cut heals.

With no majority, a firewall that refuses connections in the name of the machines behind it makes each side look the larger.

## Test

`a_disk_that_is_only_not_mounted_is_waited_for`, `two_successors_that_each_declare_the_other_side_lost_never_both_take_an_id`, and
`a_chunk_of_servers_that_are_falsely_declared_lost_is_not_denied_if_its_run_has_left_a_trace`.
For a run with no trace, `a_chunk_of_servers_that_are_falsely_declared_lost_is_not_denied` is expected to fail.
