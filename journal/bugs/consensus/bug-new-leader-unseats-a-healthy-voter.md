# A new leader that found six seats removed a healthy one

## How it showed

In the voters' rig, the leader's disk ran short of space. It added a sixth seat and handed over, so that its own could go. The next leader removed a healthy seat at once, and the right one only later.

## Cause

That a seat is short of space, damaged or deserted is not in the log. Each leader finds it out anew, and at first takes every seat for fit. With six it removed one all the same.

## Fix

A leader removes a seat that seems fit only after it has watched the seats for 11 s, which is long enough for each of those faults to show (`voter/src/seating.rs`).

## Cost

If the lead changes during a move between racks, there are six voters for 11 s longer.

## Test

`a_new_leader_that_finds_six_seats_removes_no_healthy_one`.
