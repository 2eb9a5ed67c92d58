# Two successors of one log both stayed live

## How it showed

`recover` ran while one server was up, and again while that one was down. When it returned, each client met either log, and one ID was read with two contents.

## Cause

The two logs had the same count of recoveries, so neither succeeded the other, and each dropped the other's announcements.

## Fix

Logs of one lineage are now in a total order, by recoveries and then by nonce, and the lower yields as a lost log does. The nonce's top bit is set if most servers answered, so the smaller side of a cut yields.
Both can be open only if living servers were declared lost. The loser's servers report their copies and retirements to the winner, and get sessions and incarnations beyond those that they had.
A log's first generation and cursor now depend on its nonce too. Random schedules showed the need: a server kept surplus copies, because their marks from the loser were no older than the winner's release.
A `recover` whose log is replaced says so at once, where it used to wait for a minute.

## Cost

The loser's servers read their disks once more. Its generations are below the winner's unless the two nonces differ by less than an eighth of a chunk's moves. Then a surplus copy may be kept as unexplained.

## Test

`of_two_successors_one_yields`, `a_server_from_a_sibling_gets_no_session_or_incarnation_that_it_had_there`, `generations_and_cursors_start_beyond_those_of_a_sibling_that_yields`,
`random_schedules_of_recoveries_never_deny_or_change_a_chunk`, and `scripts/repro/recovery/two-recoveries-never-merge`.

Reviewed independently: the test of foundings keeps its assertion and adds the converse. `generations_and_cursors_start_beyond_the_old_logs` had pinned the first cursor, which now depends on the nonce.
It checks the same lower bound, and that no older cursor is served.
