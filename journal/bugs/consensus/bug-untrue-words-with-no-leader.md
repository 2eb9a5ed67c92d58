# With no leader, running servers were called down, and too many voters were blamed

## How it showed

With three of five voters killed, `status` listed running servers as `down`, and so did its page, `scrub` and Python's `servers_down`.
And a write said that most voters were out of reach when two of four were, or one of [three that need all three](bug-reseating-leaves-two-a-majority.md).

## Cause

A voter hears only the servers that are attached to it, and only the leader is told of the others. Whatever was not heard was called down.
The error's text took a majority for just over half of an odd number.

## Fix

With no leader, a server that the answering voter does not hear is `unknown`, unless it is fenced. Python has it in neither list. The error says that too few voters are in reach.

## Cost

`state` in `status --json` has a new value, and `up` is false with it. With no leader, dead servers are `unknown` too; `doctor` asks each of them. No message changed.

## A leader that is late or new

A follower that gets no status from its leader within 500 ms gives its own view, and names that leader. Servers that were attached to other voters were then `down`: 64 of 80 in the test. So were 48 in a new leader's first answer.
Only a leader counts copies. So a server is now `unknown` too while the status has neither a finished count nor a chunk that is short of copies. No message changed.

That has a cost. While a leader counts and has found nothing, as after an election, a dead server is `unknown` until it is fenced or the count ends. A count of 100 million records [took 57 s](../../decisions/placement-table.md).
The gauge of servers that are down leaves it out meanwhile, so `ChunkcastServersDown` starts its two minutes again. A field that says whose view it is would avoid that.
To tell a follower's view by the leader's own server being unheard was tried, and failed in the test.

## Still open

When a voter falls silent, the servers that were attached to it are `down` until they have turned to another. The leader has heard nothing of them, as of dead ones. No fix was tried.
`the_heir_of_a_silent_leader_calls_no_running_server_down`, in the voter's `tests/upkeep.rs`, is expected to fail.

## Test

`with_no_leader_no_running_server_is_called_down` and `a_log_that_lacks_half_of_its_voters_does_not_say_that_most_are_away`, in `crates/cli/tests/end_to_end/honest_answers.rs`.
`a_status_that_the_leader_does_not_give_in_time_calls_no_running_server_down` and `a_leader_that_was_just_elected_calls_no_running_server_down`, in the voter's `tests/upkeep.rs`.
