# Last copies are rebuilt last if their holder restarts (open)

## How it showed

Found by an independent test of the log. If their holder restarts during healing, chunks with one copy left are rebuilt after all others, not before.

Two of eight servers lose their disks. While the copies are rebuilt, a third server is away for 25 s, as for a reboot. It is never fenced.

## Cause, by reading

voter/src/survey/backlog.rs: after three failed tries a chunk gets the last rank "until the log changes its record". A holder's return within `repair_after` changes no record and is no upheaval, so nothing resets that, and `pop` reaches the last rank only when every chunk with two copies, and every drain, is done.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/last-copies-go-last-after-a-restart` is expected to fail. CI leaves it out, since it takes over a minute.
