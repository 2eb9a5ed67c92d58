# A slow name server cost 5 s for each server, whatever the timeout

**Found by** independent tests from other projects' reports and of the system's specifications.

## How it showed

With the first of two name servers down, `get --timeout 3` took 35 s for seven servers.

## Cause

Names were looked up in turn while the file was parsed, with no deadline.

## Fix

They are looked up side by side, the voters' first, and a client waits for most voters for no longer than its timeout. The same command now ends after 3.6 s with exit 4, and names the lookup. See [the decision](../../decisions/host-names.md).

## Test

`lookups_run_side_by_side_and_one_that_hangs_holds_up_no_other`.
