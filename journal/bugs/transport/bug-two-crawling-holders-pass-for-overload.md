# Two crawling holders passed for overload

## How it showed

Found by a seeded test in which two servers' links fall to 2 Mb/s. A write that had both as holders took over 3 s.

## Cause

The roll call goes by the middle one of the holders' answer times, so two slow ones made it as patient as an overload does.

## Fix

If two answer 64 times as slowly as the third, which has confirmed, they get the short time of a last holder. Runs that lose a frame fell from 4 in 96 to 2.

## Test

`two_crawling_holders_beside_a_quick_one_are_not_taken_for_overload` in crates/client/src/core/roll_call.rs.
