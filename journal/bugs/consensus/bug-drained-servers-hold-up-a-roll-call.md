# Drained servers that are gone hold up a roll call

## How it showed

Found by an independent test of the log. Once two servers have been drained and taken away, no rack can stay off after a power cut.

There are 24 servers in eight racks, and `copysets` is on.
Two with no seat are drained with `--wait`, stopped, and in time fenced. They hold nothing. Then all power fails, and a rack with no voter stays off.

## Cause

placement/src/state_machine/history.rs: `begin_epoch` puts every server that ever registered into `unheard`, and `end_roll_call_if_safe` asks whether all of those include a copyset. The rack and the two span three racks. `call_every_server`, the stricter roll call, does leave out servers that are drained and fenced.

## Fix

The leader ends a roll call whose silent servers include no copyset, once those are left out that were drained and fenced before it began. They keep their say if they return.
It uses the command of `resume`, so the log's rule is unchanged and old logs replay as they ran.

## Cost

Such a roll call ends up to 200 ms after the last answer.

## Test

`servers_that_were_drained_and_taken_away_do_not_count_among_the_silent`, and `scripts/repro/consensus/drained-servers-hold-up-a-roll-call`.
