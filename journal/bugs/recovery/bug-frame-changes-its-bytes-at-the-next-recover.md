# A frame changes its bytes at the next `recover`

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A lost frame is put again with other bytes, acknowledged and read. Its pack's holders return, and `recover --adopt` says that it keeps the new bytes. After a later `recover` with every server present, the frame reads as the first bytes, with no warning. It showed in 3 of 3 runs, within three recoveries, and also on 4a446ef2. A `discard` straight after the adoption avoided it.

## Cause

A log that opens without some servers can give other bytes to an ID that only they have. Here that was the empty chunk which stands in for a lost pack, but any ID that is written again after `recover --lost` is alike.
When those servers returned, the ID had two sets of marked copies. Nothing outranked either, so a successor with no table took whichever was reported first.

## Fix

An ID has one marked content, and it is the later (`placement/src/state_machine/losses.rs`).

| When the old holders return | What happens |
|---|---|
| While the later log runs | It answers their claims with `Superseded`. Each keeps its copy, and durably gives up the mark |
| Only for the next `recover` | The map names them as outlived, so their marks are heard after all others, and then superseded |
| As one disk of a server that stayed | The map names the last log that opened in spite of a loss. A disk that has missed it makes its server outlived |
| With a voter's table | `recover` starts from no table that is older than that log |

Ranking marks by their generations was weighed. But a successor marks the first copy anew before it has heard the second, so an interrupted `recover` would turn the order round.

## Cost

An outlived server's last copies are read only once all other servers have reported or are declared lost. The table has format 15, and a saved map format 5.
Rivals that returned under an earlier release are [settled after the upgrade](bug-upgraded-rivals-change-an-id-at-the-next-recover.md).

## Test

`the_later_bytes_of_an_id_stand_whoever_reports_first`, `a_latecomers_copy_is_superseded_by_what_was_written_meanwhile`, `a_changed_frame_stays_if_its_pack_returns_only_for_the_next_recovery`,
`a_sealed_run_with_a_changed_frame_gets_the_rest_back_and_keeps_it_all`, and `scripts/repro/frame-changes-its-bytes-at-the-next-recover`.

**How it ended.** No chunk is put back any more, since [no name is freed unasked](../../decisions/doubtful-runs.md). `scripts/repro/recovery/lost-pack-hides-later-frames` and `returned-last-pack-is-never-put-back` have replaced those tests.
