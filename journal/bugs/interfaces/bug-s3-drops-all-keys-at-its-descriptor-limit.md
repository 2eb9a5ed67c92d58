# A gateway with no free descriptor drops all its access keys (open)

## How it showed

Found by an independent test of the fixes for files and series. A gateway with no free descriptor cannot read its unchanged file of keys, drops them all, and tells valid clients 403.

## Cause, by reading

`KeyList::of_file` (crates/cli/src/s3/key_list.rs) takes any error, EMFILE too, for a file with no keys. That came with the fix for a removed key that outlived an unreadable file.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/s3-drops-all-keys-at-its-descriptor-limit` is expected to fail.
