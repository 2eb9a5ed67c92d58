# Last copies are rebuilt last if their holder restarts

## How it showed

Found by an independent test of the log. If their holder restarts during healing, chunks with one copy left are rebuilt after all others, not before.

Two of eight servers lose their disks. While the copies are rebuilt, a third server is away for 25 s, as for a reboot. It is never fenced.

## Cause

voter/src/survey/backlog.rs: after three failed tries a chunk gets the last rank "until the log changes its record". A holder's return within `repair_after` changes no record and is no upheaval, so nothing resets that, and `pop` reaches the last rank only when every chunk with two copies, and every drain, is done.

## Fix

When a server comes up, the chunks that were put last get another try in their own rank. For obstacles that the leader cannot see, four of them get one every 10 s, and all do if one of those heals.
A chunk whose holders are all silent goes last at once, so these tries keep no server waiting for it.

## Cost

A chunk that cannot heal beside a running holder takes one more turn for each server that comes up. Not measured.

## Test

`last_copies_go_first_again_when_their_holder_returns`, `last_copies_go_first_again_when_a_server_returns_or_one_of_them_heals`, and `scripts/repro/placement/last-copies-go-last-after-a-restart`.
