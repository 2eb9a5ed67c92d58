# Removed quotas slowed every start, and at last no key could be revoked

**Found by** a stress test. After 16,384 quotas, all removed, a start took 3.4 s in place of 0.18 s. `keys revoke` failed, and the key went on writing.

**Cause.** One bound covered revocations, quotas and the records of removed quotas. A start checked each one's signature and certificate twice.

## Fix

- Only quotas in force are bounded, and only when an admin orders a further one. What a peer has is always taken, so sets still merge in any order.
- The file has a checksum, and each certificate once. The server checked every signature before it saved it, so a start checks one for each certificate, which shows whether new keys have voided it. A file of the first format is checked in full, once.
- The next draft of the file is allocated ahead, with 16 kB to spare, so a disk that something else has filled still takes a revocation. That does not help on a file system that copies on write.
- Servers compare their sets by ranges of 1,024, with revocations before quotas. They used to send all their hashes for each page of 32.

**Not chosen.** Forgetting a removed quota would let a server that was off bring its old order back. A signed order that sweeps old records away would race with `quota set`, and the log keeps its own records anyway. They take about 100 bytes each on disk.
A bound of their own for revocations would let a stolen admin's key fill it, just before that key had to be revoked.

## Most servers, on all their disks

An order used to succeed with three servers and most voters, and one disk of each. A majority of the servers that recovers the log could then have none of them. Now it also takes most servers, and each answers only when all its working disks have synced the order.
So orders fail while half the servers are away. Those that were drained and have been fenced do not count.

## Tests

`scripts/repro/security/quotas-slow-every-start`, `only_a_further_quota_in_force_can_find_no_room`, `an_order_is_saved_only_when_every_working_disk_has_it` and `an_order_that_half_the_servers_lack_is_no_success_although_all_voters_have_it`.
