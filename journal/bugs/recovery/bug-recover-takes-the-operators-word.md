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

## What cannot be fixed

An independent audit found that this holds only in part. A successor with no majority of all servers could open for reads alone, so that two sides never both write. That has not been tried.

An untrue `--lost`. Split the servers into sides A and B, with no voter's folder left.

1. B is destroyed. The operator at A names B in `--lost`.
2. B is only cut off. The operator at A does the same.

A has the same disks, the same command and the same silence in both. In the first, `recover` must bring back A's chunks and take writes again (D18), so it does in the second, and by symmetry so does B.
A rule that lets only the larger side open would make the loss of half the servers final, with intact copies on the rest. Any way to overrule that rule is `--lost` again.

An untrue `--servers` is [the same](bug-26-servers-that-nobody-knows.md#what-cannot-be-fixed).

## Test

`a_disk_that_is_only_not_mounted_is_waited_for` and `an_empty_disk_is_refused_until_it_is_mounted_or_declared_lost`.
`two_successors_that_each_declare_the_other_side_lost_never_both_take_an_id` is the second history, and is expected to fail. Before it does, it checks that one log and one content are left.
