# Readers of busy hard disks got nothing

## How it showed

Found by an independent test of the store. 32 processes with 64 threads each got 1% of the reads that three hard disks can do, and were told `unavailable`.

## Cause

A server bounded its reads only by memory, which let 25 s of seeks go to a disk. Readers took it for silent, and asked the other holders too.

## Fix

The disks get what they finish in 0.4 s, and reads that would wait over 0.8 s are refused as `busy`, by [the writers' forecast](../../decisions/ingest-first.md#overload). A holder that has said so gets no hedge.

## Test

`overloaded_hard_disks_serve_the_reads_that_fit` in lab/sim/tests/limits.rs.
