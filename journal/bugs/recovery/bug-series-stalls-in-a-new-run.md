# A series stalled in a new run during `recover`

**How it showed.** On real processes, a second writer of a new series got `unavailable` until every disk had been read. A writer that meets a pack must list the block's chain, and an open run
took writes but gave no listing and no `not-found`. By reading, the same stopped a series' readers beyond a block's first pack, S3's multipart uploads and the receiver's verdicts.

**Fix.** To accept any bytes under an ID is to say that it has none. So a log that has opened a run also lists it and gives `not-found` there, unless a server follows another log or knows of later entries.

**Tests.** `scripts/repro/recovery/new-run-waits-for-recover`, which failed before, and `every_chunk_of_an_open_run_is_known_unless_a_server_follows_another_log`.

## Runs opened slowly, and only by a write

One `put` of 500 runs took 21 s, and with 3,000 a write met its timeout. Servers were asked about a run only at the voter's next tick, and dropped a question that came during a search.
Meanwhile the write held one of eight places in its writer's window. They are now asked as soon as the log has the question, and search for the newest first. The script's 300 runs open at 417 a second, in a debug build.

A multipart upload begins with a lookup, which made the log ask nothing. Now a lookup does if its key may write. A reader's still does not, or it could use up the 16,384 open runs.
