# A writer took 21 kB for each frame

## How it showed

A Python writer with a buffer of 1 MiB took 60,000 frames of 16 bytes during an outage, and grew by over a gigabyte.

## Cause

Each frame has a task, which held the whole future of `Files::put_until`. That had room for its rare steps, writing in parts and mending, and the task had room for all of it twice.

## Fix

The rare steps are boxed, which left 5.9 kB a frame. Boxing the write within its task left 3.7 kB, so a writer's 65,536 frames take under 256 MiB. That is still not counted against `buffer_bytes`.

## Test

`scripts/repro/python/writer-takes-21-kb-a-frame`.
