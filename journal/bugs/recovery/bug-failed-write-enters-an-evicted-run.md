# A failed write enters an evicted run (open)

Found by an independent check of a record of clients' calls.

**How it showed.** Puts of new IDs into an evicted run failed while the log was lost. `recover` named none of them, but `recover --adopt` added them to the run and its archive.

**Cause.** By reading, `is_spared` in crates/server/src/core/copies.rs keeps unmarked copies of an evicted run too, and `--adopt` takes those for chunks that have returned.

**Fix.** Open. No fix has been tried.

**Test.** `scripts/repro/failed-write-enters-an-evicted-run` is expected to fail.
