# A revoked server that still runs misleads commands

## How it showed

A server's key is revoked, and nobody stops the server.

- `recover` said that all servers answer, and then that this one had not promised. With `--lost` it said that the server "answers, so it is not lost". Only stopping the server helped, which the victim of a theft may not be able to do.
- `dev up` waited for the server until it gave up.
- `status` said that large packets do not reach the server, and advised raising the MTU.

## Cause

A new client hears of the revocation from the first other server that answers. The revoked one may answer sooner, and falls silent for that client afterwards. `dev up` waited for every server of the folder.

## Fix

`recover` begins again when it hears of a revoked key. Each server names those before its first answer, so that happens in the census, which changes nothing. `dev up` leaves revoked servers out.

`status` and `doctor` blame the MTU only for a server that still answers a small probe after the large ones. That also covers a server that dies between the two.

## Test

`recover_does_not_count_a_revoked_server_that_still_runs`, `dev_up_does_not_wait_for_a_revoked_server` and `status_blames_no_mtu_for_a_revoked_server_that_still_runs`.
