# Drained servers that are gone hold up a roll call (open)

## How it showed

Found by an independent test of the log. Once two servers have been drained and taken away, no rack can stay off after a power cut.

There are 24 servers in eight racks, and `copysets` is on.
Two with no seat are drained with `--wait`, stopped, and in time fenced. They hold nothing. Then all power fails, and a rack with no voter stays off.

## Cause, by reading

placement/src/state_machine/history.rs: `begin_epoch` puts every server that ever registered into `unheard`, and `end_roll_call_if_safe` asks whether all of those include a copyset. The rack and the two span three racks. `call_every_server`, the stricter roll call, does leave out servers that are drained and fenced.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/drained-servers-hold-up-a-roll-call` is expected to fail. CI leaves it out, since it runs 24 servers for over a minute.
