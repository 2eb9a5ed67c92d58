# `recover` denied the chunks of a server that was switched off

## How it showed

A chunk lay on two voters and one other server. The voters lost their disks, and the other was slow to boot. `recover` exited 0, the chunk was `not-found`, and its ID took other bytes for good.

## Cause

A successor opened with two servers unheard, because a chunk has three copies. But `recover` is run when disks are lost already, and an emptied server counted as heard.

## Fix

A successor opens only when every server has reported or is declared lost (`placement/src/ledger/recovery.rs`). `recover` and `status` name those that it waits for.

## Cost

One server that is down keeps writes of new IDs, listings and `not-found` refused until it is started or named with `--lost`. That includes servers that were removed long ago, since no name leaves the map.
The ledger's format is 5, and format 4 is still read. A log that an earlier release made keeps the earlier rule, so that its entries replay as they ran. The messages of a recovery have changed.

## Test

`one_unheard_server_keeps_the_successor_shut`, `one_server_that_is_switched_off_is_waited_for`, and `scripts/repro/recovery/recover-denies-chunks-of-an-absent-server`.

Reviewed independently: `with_three_servers_unheard_no_unknown_id_is_denied_or_accepted` now declares all three lost before the log opens. Opening with two unheard was the bug, and the rest is unchanged.
