# Copies that were signed together share a receipt

## The problem

The three holders' indexes took about 1,000 bytes for a chunk. Each copy had a row of 76 bytes and a receipt of 271: the chunk's key again, a path through a Merkle tree, and a signature.
Neighbours' receipts differ in a hash or two.

## Options

| Option | Bytes a chunk | |
|---|---|---|
| A row for each receipt | 977, measured | |
| The receipt in the copy's row, and blocks that share the ends of values | about 380, by arithmetic | It changes the voters' table too, and the journal saves nothing. |
| Keep only the root, and hash the neighbours' rows again | about 250, by arithmetic | Freeing one copy would spoil the others' receipts. |
| One pruned tree for up to 32 copies of a directory (9bc95d50) | **261 to 289**, measured | **Taken.** |

Voters, readers and the wire are unchanged. The store checks that the paths make one tree, and gives each back byte for byte. Those that do not fit together, and lone ones, keep rows of their
own, as all older receipts do. So a slow writer's chunks still take the old room. Checkpoints and compaction cost half of what they did.

## Freeing

The row's key lies in its directory's range, so a retirement clears it at no cost. For single frees a count would do, but a release that was counted twice would destroy a living copy's receipt.
So each leaf has a mark, and a checkpoint removes the row when no mark is left.

## Torn batches

A power cut can keep a later page of a batch and lose an earlier one. Writing the receipt first was therefore not enough to keep it with its note, even before receipts were shared.
They now always share a page, which is why a row has 32 copies at most.
