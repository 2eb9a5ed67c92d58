# A small put was `busy` after 5 s

## How it showed

The outside check's `crashes` [broke B8 once in CI](../../runs/groundwork.md#ci): one put of 38,291 ran out of its 5 s while servers and clients were killed or frozen in turn.
The next run deleted the record. An independent test of the core did not see it in about 800,000 such puts, but named two candidates.

## Causes

Each gives that very answer from the client's core, beside scripted servers. **Neither is shown to be what happened in CI.**

1. **Three keepers that all wait for the log were never late.** The judge compared a keeper at `Stored` or `Counted` only with one that was ahead. So the write went on only at `WRITE_STALL`, which is 5 s too.
   The independent test traced one such put on real processes, but under loss of large packets, which `crashes` does not have.
2. **A client took its own freeze for the servers' slowness.** Answers that waited in its socket counted as slow, and the roll call adds eight such times to its 2 s of patience: 7.1 s in all.
   It also takes a last holder that answers but does not confirm. For a lone put the guess was wrong, since asking the other holders again measures them anew.
   It held for a busy writer, whose other verdicts kept those holders from being asked.

## Fix

1. Such keepers are late after 1.5 s and four usual times, if a younger write has been decided or the budget of hedges allows.
   So a log that stalls for that long costs each writer a few surplus copies.
2. Since 7f262266, a verdict on another chunk no longer renews a holder's confirmation. So a busy writer asks the holders again too, and measures them anew.
   Forgetting the answer times after a stall also passed the test. It was dropped, as no test needs it beside that change.

`scripts/test` now keeps the logs and records of the last ten runs that did not pass.

## Test

`seeds_that_once_stalled_large_chunks_keep_every_promise` in `lab/sim/tests/large_chunks.rs` waits 4.9 s without the first fix.
`crates/client/tests/stalled_puts.rs` has the second, and two tests of a lone put, which fail without the first.
`python/tests/test_ci_logs.py` covers the records.

## What the rule does not allow for

A client that is frozen for 2 s, and then waits the usual 2 s for a holder, has only 1 s of such a timeout left for an election.
