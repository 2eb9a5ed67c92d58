# A `recover` that was killed and repeated did not ask how many servers there are

## How it showed

One old server was left. `recover` was killed just after it had founded the successor, and was run again. It exited 0 without [asking for `--servers`](bug-26-servers-that-nobody-knows.md),
so the chunks of servers that nobody remembered were `not-found`.

## Cause

The doubt was a step that the command took once the new log had a leader. A later command could not take it, because by then the emptied servers belonged to the successor and looked like witnesses.

## Fix

The doubt is in the successor's first map. Every server saves it, and any later successor inherits it until `--servers` is given.

## Cost

The map has one more flag.

## Test

`the_operator_must_say_so_too_if_recover_was_killed_just_after_founding_the_successor`.
