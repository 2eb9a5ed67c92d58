# An overloaded reader is told `unavailable` (open)

**How it showed.** Heavy seeds 12000945, 12001863 and 12007062 break `holder-serves` at af8cc1d: reads end at their timeout of 5 s as `unavailable`, with a holder in reach.
In the first two, a reader asks for 100 chunks a second, some of 4 MB, over links of 100 Mb/s. In the third, the hosts are short of processor time and the path loses 5%. No answer is wrong.

**Cause.** Not traced. Most likely the reads wait behind the reader's other reads, and should then say `busy`. The first two seeds fail at 73309cf too.

**Tried.** Nothing yet.

**Test.** `an_overloaded_reader_is_told_busy` in crates/sim/tests/seeds.rs, which CI expects to fail.
