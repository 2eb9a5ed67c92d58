# Links that crawled for a moment passed for deafness, and cost 8 s of unicast (partly open)

**How it showed.** In the simulator, two writers ran at two thirds of their links, and all servers' links fell to 0.5% for 1.5 s. With the fix of bug 75, 97 of 224 frames were late,
and the backlog lasted 13 s. Without it, 6 were.

**Cause.** Offers and answers overtake the data that waits at such a port, so its server is taken for deaf. If no write that was under way then ended by multicast alone, the writer
sent three copies for 8 s, which its link could not carry.

**Fix.** The first trial of a group comes after 1 s, and the gap doubles up to 8 s. Now 18 frames are late.

**Still open.** The verdict is still false. Over six seeds 54 frames are late, against 12 before bug 75's fix. No data is lost. Telling a slow port from a deaf one sooner was not tried.

**Cost.** While multicast really loses data, up to three more writes try it at first. No format changed.

**Test.** `writers_soon_go_back_to_multicast_after_links_have_crawled` in crates/sim/tests/routing.rs. `links_that_crawl_for_less_than_the_deadline_make_few_frames_late` shows the open part,
and is expected to fail.
