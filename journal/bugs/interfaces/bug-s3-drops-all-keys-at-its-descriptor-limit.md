# A gateway with no free descriptor drops all its access keys

## How it showed

Found by an independent test of the fixes for files and series. A gateway with no free descriptor cannot read its unchanged file of keys, drops them all, and tells valid clients 403.

## Cause

Any error in reading the file, EMFILE too, counted as a file with no keys.

## Fix

Without a free descriptor, a file that `stat` shows to be unchanged keeps its last content. One that has changed still lists no key until it can be read. A failed `accept` also closes the oldest connection that has never signed a request.

## Test

`scripts/repro/interfaces/s3-drops-all-keys-at-its-descriptor-limit`.
