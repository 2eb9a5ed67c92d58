# Links that crawled for a moment passed for deafness, and cost 8 s of unicast

**How it showed.** In the simulator, two writers ran at two thirds of their links, and all servers' links fell to 0.5% for 1.5 s. With the fix of bug 75, 97 of 224 frames were late,
and the backlog lasted 13 s. Without it, 6 were.

**Cause.** Offers and answers overtake the data that waits at such a port, so its server is taken for deaf. If no write that was under way then ended by multicast alone, the writer
sent three copies for 8 s, which its link could not carry.

**Fix.** A slow port delays questions too, since each waits for the packet that is leaving: they took 6 to 150 ms here, against under 1 ms. A port that is deaf to data answers as promptly as ever. So the span
without data that makes a member deaf is 200 times what its round trip has grown by, from 250 ms up to 2 s. And the first trial of a group comes after 1 s, with a gap that doubles up to 8 s.

| Late frames on 8 seeds | Fixed span | Now |
|---|---|---|
| Links at 0.5% | 43 | 8 |
| At 0.1% | 85 | 32 |
| At 2% | 27 | 6 |
| At 5%, for 2 s | 105 | 77 |
| At 0.5%, with four writers | 304 | 164 |
| At 0.5%, with an MTU of 1,500 | 19 | 15 |

**Cost.** A server that is both deaf and slow to answer is found after up to 2 s. A port that delivers none of a writer's data for over 2 s still counts as deaf, and avoiding it is right. While multicast really
loses data, up to three more writes try it at first. No format changed.

**Test.** `links_that_crawl_for_less_than_the_deadline_make_few_frames_late` and `writers_soon_go_back_to_multicast_after_links_have_crawled` in lab/sim/tests/routing.rs.
