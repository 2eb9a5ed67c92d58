# A series stalled in a new run during `recover`

**How it showed.** On real processes, a second writer of a new series got `unavailable` until every disk had been read. A writer that meets a pack must list the block's chain, and an open run
took writes but gave no listing and no `not-found`. By reading, the same stopped a series' readers beyond a block's first pack, S3's multipart uploads and the receiver's verdicts.

**Fix.** To accept any bytes under an ID is to say that it has none. So a log that has opened a run also lists it and gives `not-found` there, unless a server follows another log or knows of later entries.

**Tests.** `scripts/repro/new-run-waits-for-recover`, which failed before, and `every_chunk_of_an_open_run_is_known_unless_a_server_follows_another_log`.

## Still open

Only a write makes the log ask about a run. A multipart upload begins with a lookup, so by reading it cannot open one. If lookups opened runs, any reader could use up the 16,384.

One `put` of 500 runs took 21 s, in a debug build on busy cores. With 3,000, a write met its timeout.
