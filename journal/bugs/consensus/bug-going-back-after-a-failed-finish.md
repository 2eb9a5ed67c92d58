# Going back after a failed `upgrade finish` stopped the log

**Found by** an independent test of the operator's tools.

## How it showed

With half the servers away, `finish` exited 6. The earlier release then accepted every folder, but called the voters' damaged, and took no write.

## Cause

The voters' tables take the version at the commit, and the servers' labels only once most servers have the entry.

## Fix

`finish` changes nothing unless most servers answer it first. If they go in the moment after that, it says that it may still take effect, and that it must be repeated. That moment is left, since 0.3.0 cannot be taught to read the table.

## Test

`scripts/repro/consensus/going-back-after-a-failed-finish-stops-the-log`, which fails on 0.3.0 and its made-up successor.
