# After a drain, a client of 0.3.0 cannot archive to a new place (open)

**Found by** the independent check after the fixes. Version 2 caused it.

## How it showed

After a drain that was undone, `archive` of 0.3.0 waited out its timeout on a healthy cluster, and said `busy`. Nothing is lost.

## Cause

By reading: a drain appends `Fact::Relieved` to the catalogue, and `Request::Catalogue` sends it to any client. 0.3.0 cannot decode it, nor version 2's other facts. Its `archive` and `tier` read the whole catalogue before they use a new folder.

## Fix

None has been tried. A client that asks by the old request should get only the facts of version 1.

## Test

`scripts/repro/archive/old-client-cannot-archive-after-a-drain` is expected to fail.
