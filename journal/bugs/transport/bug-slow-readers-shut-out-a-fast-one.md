# Slow readers shut out the other readers of their key

## How it showed

Found by an independent test of [an earlier fix](bug-readers-cut-each-other-off.md), which brought it in. Eight users of one key fetch 60 MB at 10 Mb/s. A ninth asked for 1 kB, and was told `unavailable` after 25 s.

## Cause

Two large replies used up the key's share of a holder's memory for as long as they moved. Further reads waited, with no word.

## Fix

Smaller reads may use what large ones leave of the key's bound. A read that would wait for slow readers is refused as `busy`. `slow_readers_leave_room_for_small_reads_and_have_large_ones_refused` in crates/server covers both.

## Test

`scripts/repro/transport/slow-readers-shut-out-a-fast-one`.
