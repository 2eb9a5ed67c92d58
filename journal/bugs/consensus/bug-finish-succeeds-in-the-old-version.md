# `upgrade finish` exited 0 with the old version active

**Found by** an independent test of the fixes of recovery.

## How it showed

No server had yet registered with the new release. The new release's `finish` exited 0, and none of the mended rules applied.

## Cause

It raised the version to the newest that any server supported, which was the active one.

## Fix

It asks for at least its own newest, and so exits 4 and names the servers.

## Test

`scripts/repro/consensus/upgrade-finish-exits-0-in-the-old-version`, which needs two releases.
