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

`recover` declares silent servers lost only if it reaches the machines of most servers that are not drained, or of half with the lowest number among them (`cli/src/recover/reach.rs`). Two sides of one cut never both do.
On the other side the successor stays shut, and serves the chunks that it has found.
At first that successor was not told the count of servers either, and of two halves it could be the one to which the other yields. The cluster then stayed shut when the cut healed. Both are mended.

A machine counts if its server answers, or if it refuses the connection, since its server then does not run. Counting only running servers was weighed.
It would make every recovery from the loss of most disks wait for empty stand-ins, and still not stop an operator who starts those on each side.

That wait remains where most machines are destroyed: the operator starts servers with empty folders in their places.

## What cannot be fixed

An untrue `--lost` on the larger side. Split the servers into A and a smaller B.

1. B is destroyed. The operator at A names B in `--lost`.
2. B is only cut off, or stopped. The operator at A does the same.

A has the same disks, the same command and the same silence in both. To wait in both would make the loss of one server final. So IDs that only B has can take other bytes, and [those then stand](bug-frame-changes-its-bytes-at-the-next-recover.md).
If B has most of the old voters, their log goes on too until the cut heals. A firewall that refuses connections in the name of the machines behind it makes each side look the larger.

An untrue `--servers` is [the same](bug-26-servers-that-nobody-knows.md#what-cannot-be-fixed).

## Test

`a_disk_that_is_only_not_mounted_is_waited_for` and `an_empty_disk_is_refused_until_it_is_mounted_or_declared_lost`.
`two_successors_that_each_declare_the_other_side_lost_never_both_take_an_id` has both sides of a cut.
For what stays open, `a_chunk_of_servers_that_are_falsely_declared_lost_is_not_denied` is expected to fail.
