# `get -r` of an evicted run stops at a lost file

## How it showed

Found by an independent test of the fixes to series. One file had rotted in the archive. Each `get -r` stopped there, and left sound files uncopied.

## Cause

[Going on past a lost chunk](bug-get-of-a-run-stops-at-a-lost-chunk.md) covered the servers' error, but not the archive's.

## Fix

Such a file is named and left out, and the command fails once the rest is copied (crates/cli/src/folders.rs). It stops early only if the archive has done nothing but fail for a whole timeout.

## Test

`scripts/repro/interfaces/get-of-an-evicted-run-stops-at-a-lost-file`.
