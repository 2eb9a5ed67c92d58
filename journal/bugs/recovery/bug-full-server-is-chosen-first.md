# `recover` chose a full server to found the log, or to be its second voter

## How it showed

`scripts/repro/recovery/full-disks-leave-too-few-voters` failed in 4 of 160 runs, ten at once on four cores. The kept logs showed two faults, each twice. Neither lost anything.

1. `recover` waited for 60 s, and said that server:3, which was full, "did not start the new log".
2. `recover` took 22 s and not 12, which is more than the script allows.

## Cause

1. `recover` asks each server for its space. One that has only just started has not measured it yet, and that was taken for room.
   Both times server:3 had been the last to start, and had measured 6 and 24 ms after it began to serve. With its `statfs` delayed by 0.7 s under `strace`, three runs of three failed.
2. The full server was the first to register with the new log, by about a millisecond, so the leader had no other to offer a seat. It waited 10 s for that learner, and seats are filled one at a time.

## Fix

1. A server that does not know its space is asked again, for up to 5 s. If it still does not know, or does not answer, it ranks between those with room and the full ones.
2. A learner whose server has no room, and which has been silent for a second, gives way as soon as a server with room is free and has not failed. One that answers stays: its voter may have a disk of its own.

A founder whose `voter_data` alone is full still looks fit. If it has no table, `recover` turns to another after 60 s: see `scripts/repro/recovery/founders-full-voter-disk-fails-recover`.

## Test

The script then passed 160 runs of 160, eight at once on two busy cores, and three of three under `strace`.
The two tests in the command's `recover/fitness.rs`, and the voter's `a_full_server_that_registers_first_does_not_hold_up_those_with_room`.
