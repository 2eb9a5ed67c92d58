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
So were the servers of a voter that had just fallen silent, until they had turned to another, and `scrub` skipped them and failed.

The status now lists the unknown servers itself. To a leader, those are the ones whose voter fell silent in the last 3 s, and in its own first 3 s those that it has not heard, unless the log records their silence.
`scrub` asks such a server directly. A server that dies together with its voter, or during an election, is thus `unknown` for 3 s before it is `down`.

## Test

`with_no_leader_no_running_server_is_called_down` and `a_log_that_lacks_half_of_its_voters_does_not_say_that_most_are_away`, in `crates/cli/tests/end_to_end/honest_answers.rs`.
`a_status_that_the_leader_does_not_give_in_time_calls_no_running_server_down` and `a_leader_that_was_just_elected_calls_no_running_server_down`, in the voter's `tests/upkeep.rs`.
`the_heir_of_a_silent_leader_calls_no_running_server_down` and `the_servers_of_a_silent_follower_are_not_called_down` are there too.
