# Merging open segments could loop for ever

## How it showed

After a refused chunk, an idle store of 1 MiB wrote 42 MB in every round of maintenance.

## Cause

Packing was chosen with the victim counted, and carried out without it. The copies then went to a new, mostly empty segment, which was the next victim. Padding could pass for a gain in the same way.

## Fix

While a chunk is refused, compaction writes to segments that are open already. And a segment that it has written to is no victim until a copy comes or goes, so a store that is left alone comes to rest.

## Cost

Not measured. No format changed.

## Test

`packing_for_a_refused_chunk_ends`.
