# Lost servers that return bring a retired run back (open)

Found by an independent test of recovery and archives.

**How it shows.** A run is evicted and then retired, and only servers that `recover --lost` gives up know of it. When they return, `get` gives the retired bytes. If the archive was deleted, listings around the run exit 4, while `status` says `healthy`.

**Cause.** `on_archive_page` in `crates/voter/src/node/recovery.rs` [inherits such a server's eviction](bug-returning-servers-eviction-is-void.md), but voids its later retirement.

**No fix has been tried.** The retirement could be taken too if the log has no chunk of the run. But it must not [take a later run of that name](bug-old-retirement-takes-a-later-evicted-run.md) that was evicted.

**Test.** `scripts/repro/returning-server-revives-a-retired-run` is expected to fail.
