# Bug 72: one dead server of eight took goodput to 43% of unicast's

**How it showed.** With the servers' ports as the bottleneck and one server dead, goodput was 1,223 MB/s against `fanout`'s 2,843
(`scripts/repro/transport/dead-server-halves-goodput`). With a dead rack it was 11,112 against 15,584.

**Cause.** A dead server spoils every half that it is in, so all writers used the few that were left. The way out, unicast to idler servers, had two
conditions that failed. It needed a survey ([bug 81](bug-81-room-left-unused.md)). And it judged the room on the writer's own link by the
shares that ports granted, which said that a link was full while an eighth of it was in use.

**Fix.** The writer measures how much of its bound it has lately used. While a candidate is missing, under three quarters is room for unicast.

| Simulated MB/s, one run each | Before | After | `fanout` |
|---|---|---|---|
| One of 8 dead | 1,223 | 2,713 | 2,843 |
| One of 6 | 1,217 | 1,963 | 2,023 |
| Two of 8 | 1,213 | 2,393 | 2,443 |
| One of 12 | 3,640 | 4,043 | 3,237 |
| A rack of 48 servers | 11,112 | 15,608 | 15,584 |

**Cost.** While a server is missing and ports are busy, writers send up to three times the bytes. The longest wait rose in some of these runs, at worst from
112 to 166 ms. No format changed.

**Test.** `dead_servers_leave_nine_tenths_of_the_goodput_of_unicast` in lab/sim/tests/routing.rs: 0.43 without the fix.
