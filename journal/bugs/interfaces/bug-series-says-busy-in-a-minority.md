# A series said `busy` for too long in a minority

**How it showed.** Seed 332, run as a series, broke *minority-refuses*: frames put 2.1 s after a cut got `busy`, not `no-majority`. As chunks the seed passed.

**Cause.** A chain shared an early `busy` with every pack that waited, however young. That answer is right only for a write that began soon after the last sign of a majority.

**Fix.** Each pack asks for itself. So that none is refused late, it tells the client how long it has already waited (`Client::having_waited`). Other refusals are still shared.

**Tests.** `frames_that_are_put_long_after_a_cut_do_not_share_an_older_packs_busy` runs the seed, and seeds 0 to 499 pass as series. The series' model demanded the sharing of `busy`,
so that half of its test became `the_pack_behind_a_busy_one_asks_for_itself_at_once_and_its_wait_counts`.
