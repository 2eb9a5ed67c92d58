# During `recover`, a rival could beat a last copy whose disk is not mounted

## How it showed

It was found by reading, and then staged with simulated voters. All voters' folders were lost. One server came back without the disk that had a chunk's last copy, and only [a late witness](bug-04-late-mount.md) recalled that mount.
A third server had other bytes under the ID, with no mark. The witness reported before the bare server registered.

The log stayed shut, but it gave a reader the record of the other bytes. When the disk was mounted, the claim of the committed copy was answered with a conflict.
A server keeps such a copy, since it is marked, and logs `keeping a copy that the log does not know`. That last part was read and not run.

## Cause

While the disputed server had yet to register, the voter took the witness's report in part (`on_reported` in `voter/src/node/recovery.rs`). That told the log that the witness had no further marked copy, and was never taken back.
Once the bare folder had reported too, every server had, so the log adopted unmarked copies. If the bare server registered first, no part of the witness's report was taken, and the rival waited.

## Fix

The voter takes no part of such a report, whichever of the two comes first.

## Cost

A witness that knows of a server's disks, which `recover` did not, counts as reporting until that server registers or is declared lost. That holds up healing, and reads of chunks with one copy left.
Chunks with two marked copies are served. A second `recover` also ends the wait if it believes the witness, which it does unless a lone witness contradicts two other servers.

If it does not believe the witness, it names each stopped server whose sites the witness recalls. At first it named only those that had registered, and so nobody here.

## Test

`no_rival_is_adopted_if_the_witness_reports_before_the_bare_server_registers` fails without the fix. `no_rival_is_adopted_while_a_witness_recalls_a_mount_that_a_store_lacks` has the other order.
`scripts/repro/recovery/recover-waits-for-a-late-witness` checks that the server is named.
