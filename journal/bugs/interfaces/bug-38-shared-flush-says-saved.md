# With two threads on one Python writer, `flush()` returned with nothing stored

## How it showed

Two threads put and flushed with no majority. One got `WriteFailed` with both frames, and the other's `flush()` returned.

## Cause

`flush` raised only for failed frames that were still in the buffer, and the first thread had taken them all.

## Fix

Whenever frames are handed back, the writer marks each other thread that put one of them, and each flush that is waiting for one. That flush, or that thread's next, raises `WriteFailed`.
Each frame is still handed back once. A thread that neither put a frame nor waited for it is not told, so a failure that its own thread has dealt with does not fail a later `close`.

## Cost

`WriteFailed.frames` may be empty. A program that collects failed frames on another thread now gets one `WriteFailed` from the putting thread's `flush`. Speed was not measured.

## Test

python/tests/test_shared_flush.py.
