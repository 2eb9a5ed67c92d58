# A write that was told `over-quota` could land as the quota rose

**How it shows.** In run 34 of [the outside check](../../runs/outside-check-runs.md), three writers put one ID within 2 ms, two of them with the same bytes. An admin was raising the quota, and the leader was losing power.
All three were told `over-quota`, the last 2 ms before the first later write was acknowledged. Nobody put the ID again, yet it was read 5 s later, with those two writers' bytes. That was 1 of 8,067 refused IDs.

Nothing is lost, the ID has one content, and no quota is exceeded. But Python's `OverQuota` says "Nothing was stored", and promise 3 lets only transient errors take effect later.

An independent test then showed it at will, by stalling three servers' streams to the voters.

**Cause.** The log barred each claim by itself, and kept no note of it. A put ended at the first barred verdict that a voter confirmed, while other holders' claims were on their way.
If the quota rose before three of those arrived, they committed.

**Fix.** A voter says `over-quota` only once the log has *withdrawn* the chunk, which bars every later claim for those bytes (`state_machine/withdrawals.rs`). A writer that offers them again and finds room
has that very withdrawal undone. After `recover`, no unmarked copy under a quota is adopted unasked.

| Other option | Against it |
|---|---|
| Forget a refusal when claims expire | A server that restarts claims its unmarked copies, however old |
| Let the voter readmit a chunk whenever it is asked about it | A question can be as late as a claim |
| Date each offer and claim | A copy on disk has no date, and every offer would grow |

**Cost.** A first refusal takes one more entry of the log, and the first put of a refused chunk after room is made sends it twice. The table has format 14, and its state grows by up to 1 MB.

The log remembers 57,344 to 65,536 withdrawals. Older ones [cannot commit either](bug-many-refusals-end-over-quota.md).

**What that left.** `recover --adopt` can store a refused write, on the admin's word. With the log lost, nothing tells its copies from the last of a committed chunk.

**Test.** `late_claims_store_no_refused_chunk_until_a_writer_offers_it_again` and `silent_servers_neither_hold_up_a_withdrawal_nor_commit_one_that_is_forgotten`.

**How it ended.** A decision now gives withheld copies up, and never stores them. Under a quota, only a writer's retry does. `scripts/repro/placement/adopt-stores-a-refused-write` tests it.
