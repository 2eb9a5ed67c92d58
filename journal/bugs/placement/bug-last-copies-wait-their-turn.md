# After `recover`, a last copy was `unavailable` until the healer came to it

## How it showed

Seven servers held 60,000 chunks. The voters' folders were lost, and two servers were off. After `recover`, 27 of 41 chunks with one good copy in reach were `unavailable`, and 7 still were 6 s later.

## Cause

A successor [shows a lone copy only with its receipt](../security/bug-lies-to-a-successor.md). Only the healer asked for those, in its own order and at most 800 a second. A million last copies would take over 20 minutes.

## Fix

A voter that is asked to locate such a chunk demands its receipt at once, through all the voters, since only the leader knows which one the holder uses. The reader repeats its question anyway.
The demand counts against the reader's share of the voter's time.

## Cost

The first read of such a chunk waits for one entry of the log. Healing still goes at the healer's pace.

## Test

`scripts/repro/placement/last-copies-wait-their-turn`, on real processes.
