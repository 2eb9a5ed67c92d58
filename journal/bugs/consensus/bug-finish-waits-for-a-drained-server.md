# `upgrade finish` waited for a server that was gone and drained

**Found by** an independent test of upgrades and keys.

## How it showed

The manual advises draining such a server. `finish` still named it until it was fenced.

## Cause

`version_status` counted every member that was not fenced.

## Fix

It leaves out a drained server with no seat while that is silent. If it returns with the old release, the log refuses it.

## Test

`a_server_that_is_gone_holds_no_version_up_once_it_is_drained`.
