# A lost server that now has fewer disks keeps the log shut (open)

## How it showed

Found by an independent test of the fixes for recovery. `recover --lost server:N` no longer covers a lost server whose new, empty machine has fewer disks. Exit 0 on 4a446ef2.

## Cause, by reading

`Losses::check` (crates/cli/src/recover/loss.rs) expands the name to the offered disks, and not to the recalled ones. That came with [the fix for omitted disks](bug-recover-skips-a-disk-that-the-file-omits.md).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/lost-server-with-fewer-disks-keeps-the-log-shut` is expected to fail.
