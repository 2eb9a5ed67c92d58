# After a `chown`, a voter's folder passes for a copy

**How it showed.** Seven real servers were killed, their boot notes erased, and `chown -R` run on their folders. With all seven started, a write was taken after 1 s. With one that has no vote left off,
writes waited until `resume`. Without the `chown` they did not.

**Cause.** A log that was changed later than it was modified counts as [put back](../../decisions/three-bad-disks.md). `chown` and `chmod` leave the same times as `cp -p` over the file does.

**Not fixed.** Nothing on the disk tells the two apart, and a restore that goes unnoticed can deny a chunk. `status` names the server and the command.
