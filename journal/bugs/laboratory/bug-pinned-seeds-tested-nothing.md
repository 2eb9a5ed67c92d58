# Two pinned seeds passed without their fixes

## How it showed

`a_leader_whose_answers_all_come_late_steps_down` and `a_retry_turns_to_a_suspect_that_the_log_will_not_replace` passed with their fixes taken out.

## Cause

Each ran one simulator seed, and any change to a core's timing changes what a seed does.

## Fix

Tests of the same names stage the cases directly, in the log's simulation and in `transfer/tests/retry.rs`. The two seeds are among the 10,000.

## Cost

None.

## Test

Both were seen to fail with their fixes taken out.

Reviewed independently: `is_caught_in` is stricter than both of its earlier forms, since each of four seeds must be clean without the flaw and catch it with it.
The checker's rules for a starved write and for room only add a violation and take excuses away.
