# A failed write entered an evicted run

Found by an independent check of a record of clients' calls.

**How it showed.** Puts of new IDs into an evicted run failed while the log was lost. `recover` named none of them, but `recover --adopt` added them to the run and its archive.

**Cause.** Servers keep unmarked copies of an evicted run, and `--adopt` took those for chunks that had returned, though no server had been away.

**Fix.** If no server or disk was ever declared lost, an archive has every committed chunk of its run. So `--adopt` then adds no unmarked copy (`crates/cli/src/recover/returned.rs`). The servers keep those until `discard`.

**What that left.** After a loss, such a copy may be the last of a committed chunk, so `--adopt` still adds it. `recover` does not name it beforehand.

**Test.** `scripts/repro/recovery/failed-write-enters-an-evicted-run`.

**How it ended.** Now [no name is freed unasked](../../decisions/doubtful-runs.md), and a run is archived only when it can lack nothing. So nothing is ever added to an evicted run, and its unmarked copies are freed. `failed-put-leaves-unexplained-copies` tests that too.
