# `recover` skipped a disk that its server's file omitted

Found by an independent test of the operator's tools.

## How it showed

Five servers were installed again from files that lacked `more_data`. `recover` exited 0, and intact chunks were `not-found`.

## Cause

Only a disk that a registration listed could be missing, though the successor had recalled the sites of the others.

## Fix

A recalled disk that is not offered counts as one that failed to open, unless its server was declared lost.

## Cost

`recover` waits for such a disk until it is listed again, or named in `--lost`.

## Test

`a_recalled_disk_that_its_server_omits_is_awaited_until_it_is_offered_or_lost` in `crates/placement/src/state_machine/recovery/tests.rs`.
