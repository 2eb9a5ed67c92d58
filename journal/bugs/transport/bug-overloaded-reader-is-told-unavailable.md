# An overloaded reader was told `unavailable`

**How it showed.** Heavy seeds 12000945, 12001863 and 12007062 broke `holder-serves` at af8cc1d: reads ended at their timeout of 5 s as `unavailable`, with a holder in reach.
In the first two, a reader asks for 100 chunks a second, some of 4 MB, over links of 100 Mb/s. In the third, the hosts are short of processor time and the path loses 5%. No answer was wrong.

**Causes.** A read that ran out of time was `busy` only if it had asked a live holder, and a majority was in reach.

1. A large fetch that waited its turn behind the reader's other fetches had asked nobody (the first seed).
2. In a minority, a holder that was slow or said `busy` counted for nothing, although a read needs no majority (the other two).

**Fix.** A read is `busy` if a holder that may serve it is evidently running, if its last fetch was refused as busy, or if it is queued behind fetches from running servers.
With no majority, only signs of life from after the missing proof was due count, since the cut may have taken the holders too.

**Cost.** A read that never gets its turn is `busy` even if its holders are all dead. Nobody has asked them, and a retry with less load gives the true error.

**The other way round.** A reader behind 2 Mb/s that was cut off in the middle of a reply was told `busy` 6.5 s later, as it was before this fix. Its own queue had delayed a pong, and a read that had once seen such strain stayed `busy`, however long its timeout.
Strain now counts for 6 s, as a holder's sign of life does. `strain_that_is_long_past_does_not_make_a_read_busy` (crates/client) fails without that. Within those 6 s a cut still looks like slow holders.

**Tests.** These fail without the fix: `reads_that_wait_behind_the_readers_other_reads_are_busy` (lab/sim/tests/busy_readers.rs),
`a_minority_says_busy_if_its_holder_is_slow_or_busy_and_unavailable_if_it_has_no_copy` (crates/client), and the three seeds in `an_overloaded_reader_is_told_busy`.
`an_overloaded_reader_that_is_cut_off_is_told_unavailable` guards the other side.

## Behind a slow link

A reader that asked for 16 times what its 2 Mb/s carry was told `unavailable` for a quarter of its reads, since sound holders looked silent behind its own queue. And one whose link had been slow was told `busy` for 6 s after a cut.

A full queue still delivers bytes on some stream, and a cut delivers none. So a read is now `busy` while replies fill the link, and `unavailable` once no byte has come on any stream for 3 s. The reader also [asks for less at once](bug-overloaded-reader-gets-nothing.md).
Within those 3 s a cut can still be called `busy`, and that error's message says so.

`a_reader_on_a_slow_link_is_told_unavailable_soon_after_a_cut` (crates/client) and `a_reader_that_asks_for_many_times_what_its_slow_link_carries_is_told_busy` (lab/sim/tests/busy_readers.rs) fail without this.
