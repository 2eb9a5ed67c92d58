# Any local account could read the chunks

## How it showed

`scripts/repro/security/chunks-readable-by-any-user`: segments had mode 644, in folders that anybody could enter.

## Cause

Files and folders were made with the default modes, and the unit set no `UMask`.

## Fix

`chunks/`, `voter/` and all in them are made with modes 700 and 600. At its start a server does the same to older ones, `voter.removed` included. The unit and deploy.md follow.

## Cost

One `chmod` for each file at the first start. A backup job under another account can no longer read the folders. No format changed.

## Test

`other_accounts_are_shut_out_of_new_folders_and_of_old_ones`, and the script, which runs in CI.
