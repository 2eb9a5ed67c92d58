# After `recover`, intact frames of a series were `not-found` and took other bytes

## How it showed

Thirty frames were put one by one on twelve servers. Six servers were wiped, with all the voters, and that destroyed four packs. After `recover`,
`series missing` said "No gaps in 4 frames". The 22 later frames that still had copies were `not-found`.

## Causes

- A pack with no copy and no record leaves a free name, which reads as the end of its chain.
- A withheld pack is listed with size 0. Readers and writers took that to mean that it had no slot above 0, and passed it.

## The first fix, and what it left

`recover` ended by listing every chunk, and filled each gap with a copy of a neighbouring pack. But the log had opened before that, so for a while the frames were still `not-found` and could take other bytes.
And a surviving pack could hold bytes that had lost a conflict to the destroyed one, which then counted.

## Options

| | Weakness |
|---|---|
| Each pack names the links before it | A pack is sent ahead, before those are decided. It is the same whether its writer's earlier pack won the link, lost it, or never arrived |
| No pack is sent ahead, so that every gap is a loss | A frame waits for the last pack's acknowledgement. And a writer must list before each put, which a pause still defeats |
| The log stays shut until `recover` has closed the gaps | Ingest waits for a listing of the whole table |
| **The log withholds the free names before each pack that is reported** | The log must know a pack's name. Chosen |

No client can tell a loss from the gap of a dead writer, and the log can: only a recovery loses records. The rule costs ordinary writes nothing, needs no scan, and is in force before the log opens.
The bytes behind a gap count only on the operator's word, `--adopt`, as do the unmarked copies of a chunk. That holds after the loss of few servers too, since the pack may have been destroyed earlier.

Two more faults were found by reading:

- A writer that outlived a recovery went on at link 7 although links 5 and 6 were gone, and acknowledged frames that no reader could find. A reader's cache could hide new frames likewise. Both now forget their chains when the log changes.
- After a conflict, the rest of a pack went on with the refused bytes still in it. They are now left out.

A trial then wiped six of nine servers, which destroyed 12 of 80 packs, while clients kept reading the other frames and offering other bytes for them. No rival was taken, and all 68 were right after `--adopt`.
But the description was destroyed too, and the series was `not-found` until it was created again. It is now `unavailable` if it has packs.

## What cannot be fixed

If no later pack of the block survives, nothing shows the loss. Those frames are like [a chunk that has lost every copy and record](bug-recover-adopts-a-rival.md#what-cannot-be-fixed).
A lost description is such a chunk too. If another is created in its place, the old packs are malformed or no part of the series.
One claim looks back over 1,024 links, which is as many as a block has frames.

## A pack that returns after `--adopt`

An independent test of the known issues showed it again: with all three holders back, an acknowledged frame stayed unreadable, because `--adopt` had given the pack's name to an empty chunk for good.

`recover --adopt` now asks the servers for their own copies of each empty link, and puts the frames of any that it finds at the chain's end, in a sealed or evicted run too.
There they decide only the frames that are still missing, so one that was put again with other bytes keeps those. Until that command the frames are `unavailable`.
Giving the pack its name back was tried first, and [left one ID with two contents](bug-returned-pack-is-lost-at-the-next-recover.md).

The tests are in `crates/cli/tests/end_to_end/lost_packs.rs`.

## Tests

`recover_brings_back_the_frames_behind_a_pack_whose_record_is_lost`, `a_lost_link_is_withheld_from_the_moment_the_log_opens_and_is_adopted_as_an_empty_chunk`, `a_gap_is_found_behind_records_that_the_successor_has_inherited`,
`a_withheld_pack_is_not_passed_over`, `a_writer_that_outlives_the_end_of_its_chain_puts_nothing_behind_the_gap` and `bytes_that_lost_a_conflict_do_not_take_the_place_of_a_lost_pack`.

**How it ended.** Now [no name is freed unasked](../../decisions/doubtful-runs.md), so a lost link is not free, and a pack that returns takes its place by itself. The log makes no record for a gap. `recover` fills gaps only when an operator gives them up, and nothing is put back after that. `lost-pack-hides-later-frames` and `returned-last-pack-is-never-put-back` test it.
