# Rebuilding took the log from the writers

## How it showed

Found by an independent test on 600 servers. A rack's rebuild made 130,000 frames late, by up to 11 s, and writes fell from 10,000 a second to 1,400. Draining did the same.

## Cause

Writers slow down once a write takes 50 ms. Healing was bounded for each server, and the leader kept 32,768 tasks out whatever its log's delay.

## Fix

[One budget for the cluster](../../decisions/ingest-first.md#background-work), which aims at a far shorter queue than writers bear. It costs a far slower rebuild beside a busy log.

## Test

`rebuilding_beside_a_busy_log_makes_no_frame_late` in lab/sim/tests/limits.rs, and the tests of crates/wire/src/spare.rs and crates/voter/src/leader/healer/budget.rs.
