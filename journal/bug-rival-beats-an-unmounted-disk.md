# Open: during `recover`, a rival can beat a last copy whose disk is not mounted

## How it showed

It was found by reading, and then staged with simulated voters. All voters' folders were lost. One server came back without the disk that had a chunk's last copy, and only [a late witness](bug-04-late-mount.md) recalled that mount.
A third server had other bytes under the ID, with no mark. The witness reported before the bare server registered.

The log stayed shut, but it gave a reader the record of the other bytes. When the disk was mounted, the claim of the committed copy was answered with a conflict.
A server keeps such a copy, since it is marked, and logs `keeping a copy that the log does not know`. That last part was read and not run.

## Cause

While the disputed server has yet to register, the voter takes the witness's report in part (`on_reported` in `voter/src/node/recovery.rs`). That tells the log that the witness has no further marked copy, and is never taken back.
Once the bare folder has reported too, every server has, so the log adopts unmarked copies. If the bare server registers first, no part of the witness's report is taken, and the rival waits.

## Fix

The voter could take no part of such a report, by returning on `may_admit_without` as it does on `has_admitted_without`. With that one line the test passes, but it came too late to be checked further, and was not kept.
The witness would then count as reporting for as long as the other server is off, which would hold up healing.

## Test

`no_rival_is_adopted_if_the_witness_reports_before_the_bare_server_registers`, which is expected to fail. `no_rival_is_adopted_while_a_witness_recalls_a_mount_that_a_store_lacks` has the other order, and passes.
