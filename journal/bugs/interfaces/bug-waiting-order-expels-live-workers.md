# An order that waited for servers had live workers expelled

**Found by** an independent test of the core.

## How it showed

Half the servers were off, and a retirement of an inner run waited for them. A worker that joined after 10 s expelled all live ones, and their frames were dealt twice.

## Cause

Answers to the group's turns waited for the order, so its workers took no new turn. The voter counted that as their silence.

## Fix

A voter tells a newcomer of no silence that overlaps a time in which that group's answers waited. Counting a repeated turn as a sign of life was rejected, since repeats can be rarer than a patience.

## Test

`a_worker_whose_answer_waits_for_an_order_is_not_taken_for_silent`, and `scripts/repro/interfaces/waiting-order-expels-live-workers`, which fails on 0.3.0.
