# A failed write is adopted once the log has forgotten a loss (open)

## How it showed

Found by an independent test of the fixes for recovery. Acknowledged IDs read a failed write's bytes, with no `--adopt`, once the log has forgotten that disks were lost.

Servers 5 and 6 die with the bytes of writes that fail. Other bytes are acknowledged under those
IDs on servers 0 to 4, which have two disks each. Those die too, and `recover --lost` names all
seven. Then 0 to 4 return with files that omit `more_data`, and 5 and 6 return.
It also shows if 0 to 4 stay lost, and a second `recover` has no table.

## Cause, by reading

`has_every_mark` (crates/placement/src/state_machine/recovery.rs) turns true too soon. A lost server that returns without some disks no longer counts as lost, and nor do those disks. A second `recover` with no table knows of no earlier loss.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/failed-write-is-adopted-once-a-loss-is-forgotten` is expected to fail. CI leaves it out, since it takes about a minute.
