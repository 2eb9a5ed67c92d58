# A name server that came up late kept the cluster and its receivers down

**Found by** independent tests of the receiver and of the system's specifications.

## How it showed

After a power cut, servers and receivers that started before the name server exited 2, and stayed down.

## Cause

Every failed lookup, `EAI_AGAIN` too, became `ClusterFileError::Wrong`.

## Fix

A failed lookup is never bad input. A server that lacks its own address exits 4, and its unit starts it again. A receiver runs and spools. See [the decision](../../decisions/host-names.md).

## Test

`scripts/repro/network/host-names-go-and-change`.
