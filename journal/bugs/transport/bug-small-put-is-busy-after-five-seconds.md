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

1. Such keepers are late after 1.5 s and four usual times. A slow log must not double every write, so this takes a hedge from the budget, unless a younger write has been decided.
2. Since 7f262266, a verdict on another chunk no longer renews a holder's confirmation. So a busy writer asks the holders again too, and measures them anew.
   Forgetting the answer times after a stall also passed the test. It was dropped, as no test needs it beside that change.

`scripts/test` now keeps the logs and records of the last ten runs that did not pass.

## Cost

When the whole log stalls for over 1.5 s, a writer sends up to six more copies for each size class, and then one for every ten writes.

## Test

`crates/client/tests/stalled_puts.rs`. Without the fixes three of its four tests end as `busy` after 5.0 s. The fourth is the lone put after a freeze.
`python/tests/test_ci_logs.py` covers the records.

## Still open

A client that is frozen for 2 s, and then waits the usual 2 s for a holder, has only 1 s of such a timeout left for an election. The rule does not allow for a client's own freeze.
