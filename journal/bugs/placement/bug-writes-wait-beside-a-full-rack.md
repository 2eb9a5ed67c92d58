# The checker expected writes on servers that had filled beside a full rack

**How it showed.** In the simulator's seed 6007069, three of seven servers have full disks from 2.9 to 37 s, and others are full for moments until about 13 s. The writer then has nothing settled for 23 s, and is told `busy`.
The checker called that a breach of *writes-settle*. It was the only failure in the 10,000 seeds from 6,000,000 on b0b232e.

**Cause.** The checker was wrong. While server 4 was full too, a backlog of 2 s could go only to servers 1, 2 and 5. Each was then acknowledged to hold 2.3 MB of chunks that were never retired, and has 2.5 MB for chunks.
Servers 2 and 5 stayed full, which left two servers for three copies. But the checker allowed for full disks only once the copies took half of all seven, the three useless ones included.

**Fix.** The checker also counts each server's acknowledged copies. It takes a server for full if these, with their headers and the ends of segments that they leave unused, come to nine tenths of its space and the simulator saw it lack room, and excuses a silence if that leaves under three healthy servers.
Three healthy servers with room still leave no excuse. Histories of real processes have no record of room, and are judged as before. The system is unchanged.

**How strict it is.** Beside a full rack, servers that were made to say `busy` at 30% to 90% of their space were caught. So were servers that wrongly took themselves for full at 30% to 70%, of which those from 62% passed while the bound was half.
Those at 80% passed while the bound was three quarters of the disk, in whole blocks. By the present count, the two fullest servers came to 93% or more in 24 runs with four mixes of sizes, and to under 90% if they stopped at 80%.
A false `full` in the last tenth is still excused, which the first checker refused along with the true ones. So is any, as it always was, once the chunks that were offered would fill half of the whole cluster.

**Tests.** `servers_that_their_own_copies_have_filled_excuse_a_silence_if_too_few_others_are_left` in lab/check/tests/known_bad.rs has the nearest histories that must still be refused.
`writes_beside_a_full_rack_stop_only_when_their_copies_have_filled_the_other_servers` in lab/sim/tests/seeds.rs demands every write while there is room. `writes_go_on_beside_a_full_rack_after_other_disks_were_full_for_a_moment` runs the seed.
`servers_that_call_themselves_full_at_four_fifths_of_their_space_are_caught` fails with the bound of three quarters.

## The store left segments half empty

With that workload, 4 seeds of 80 still failed. In one, a server refused writes with 1.89 MB of live copies in 2.5 MB, and three of its 15 segments were closed with 40 to 60% unused.
A directory's segment was closed as soon as one chunk did not fit, however much room it had for smaller ones. On real disks that takes chunks of many megabytes among small ones.

Such a segment now stays open if a quarter of it is left (crates/store/src/segments/allocator.rs). No format changed.
`large_chunks_among_small_ones_leave_no_segments_half_empty` in crates/store shows it.

**Still open.** One of those 80 seeds, 69, fails with the fix. It was not traced.
