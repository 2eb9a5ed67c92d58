# With a low limit on open files, the stores took the voter's descriptors

## How it showed

With limits of 256 and 512 files, and chunks under 900 directories, voters stopped and streams were dropped. No write failed.

## Cause

Streams were bounded by the limit, but each store kept up to 320 segment files open whatever its share was.

## Fix

A store is told its share. It keeps half of that open for writing and an eighth for reading, and opens other files again when it needs them.
Each table, of a store or of the voter, keeps at most a quarter of a share open. A first fix had left them at 128.

## Cost

More calls of `open` under a low limit; not measured. Nothing changes with 512 descriptors for each folder.

## Test

`a_store_keeps_within_its_share_of_descriptors` and `a_table_keeps_within_its_share_of_descriptors`.
