# On a few heavy seeds a writer waits for seconds (open)

**How it showed.** At af8cc1d, 9,990 of the 10,000 heavy seeds from 12,000,000 passed. Three fail for [a reader](bug-overloaded-reader-is-told-unavailable.md). The other seven break `majority-writes`:
a writer has nothing settled for 4 to 12 s. No chunk is lost and no answer is wrong.

| Seeds | What they draw | At 73309cf |
|---|---|---|
| 12000580, 12002512, 12006166 | chunks of 4 MB on [a path that loses 5%](bug-many-writers-on-a-lossy-path.md) | the first passes |
| 12002898, 12009107 | links of 100 Mb/s, some of which crawl | the first passes; the second was not run |
| 12003929 | 64 writers, on hosts that are short of processor time | fails |
| 12009350 | links of 100 Mb/s, and a server that is wiped again and again | passes |

**Cause.** Not traced. Any change of timing changes what a seed does, so one that passed before does not show that a later fix is to blame, nor rule it out.

**Tried.** Nothing yet.

**Test.** `no_writer_of_the_slowest_heavy_seeds_waits_four_seconds` in crates/sim/tests/seeds.rs, which CI expects to fail.
