# `recover` did not wait for servers that no answering server knew

## How it showed

Three servers were added while the only other non-voter was off. After the voters' loss, `recover` said that 6 of 6 servers answered, and a chunk with three intact copies was `not-found`.

## Cause

The list of servers came from the cluster file and from the maps of those that answered.

## Fix

No command can find such servers. The disks that answer are, byte for byte, those of a cluster that lost power before the servers were added, and in that cluster the log must open. So the operator is asked.

- If no voter's table survives and fewer than three servers can remember the lost log, the successor stays shut until `recover --servers COUNT` confirms the count. `--yes` does not do that.
- Otherwise the question before the recovery gives the count, and `--servers` checks it if it is given.
- The runbook lists a new server in the cluster file before it starts.
- A server that reports late names the servers that it knows and the successor does not, and its report [counts only once](../security/bug-lies-to-a-successor.md) they have registered or the operator has named them.

## Cost

With six or seven servers, the loss of all five voters' disks needs `--servers`. The number three is a judgement and no proof: if three stale servers survive, or a stale voter, only the operator can know.

## Test

`with_one_old_server_left_the_operator_must_say_how_many_there_are`, `servers_that_the_successor_learns_of_late_are_waited_for`, and `scripts/repro/recover-forgets-servers-added-later`.
