# A keeper that got nothing held its trio for five seconds

**How it showed.** Seed 7011000, after [a change of timing](bug-ports-starve-and-writers-herd.md).

**Cause.** A keeper's link had fallen to 2 Mb/s. It had no piece after 2.5 s, while the other two had 15 and idle ports. No test of the judge fitted: its reported capacity swung between a twentieth and
the whole of its link, it held back two members and not three, and by holding them it kept both from getting a step ahead.

**Fix.** A keeper that gains nothing for 1.5 s is late if two others have four times its pieces and nearly idle ports. Why its reports swing was not traced.

**Test.** `seeds_that_once_stalled_large_chunks_keep_every_promise`, which failed before.

The same change of timing failed `a_writer_whose_own_link_crawls_replaces_no_keeper`. The judge called a keeper's credit late while the data was still queued before the writer's own link.
It now allows for that queue. Of 40 seeds, 4 had waited over 4.5 s, and now none waits 3.
