# With one server dead, a writer with no rate bound lost half of its goodput

**How it showed.** The fixes of bugs [72](bug-72-dead-server-halves-goodput.md) and [81](bug-81-room-left-unused.md) were tried on writers with no bound, which is the
client's default. With one of eight servers dead and links of 1 Gb/s, a lone writer fell from about 120 MB/s to 45 to 77. At a steady 100 MB/s its chunks waited up to 9 s, against 13 ms before those fixes.

**Cause.** Unicast past a missing server is allowed while the writer's own link has room, judged against its bound. With no bound there always seemed to be room,
so the writer sent three copies on a link that was the bottleneck already. The simulator gives every writer its link as a bound, and so never showed it.

**Fix.** A writer with no bound needs evidence: a survey, as before those fixes, or that it has lately had data confirmed at twice its usual rate (`Egress::has_shown_room`).
Writers with a bound decide exactly as they did.

**Cost.** For writers with no bound, bug 72 is only partly mended. In the transport's model, one run each, in MB/s:

| Writers, link | Before bug 72's fix | With it | Now |
|---|---|---|---|
| 1, 1 Gb/s | 120 | 57 | 120 |
| 4, 1 Gb/s | 120 | 205 | 120 |
| 8, 1 Gb/s | 126 | 270 | 247 |
| 8, 10 Gb/s | 1,130 | 2,584 | 1,414 |

Giving each writer its link's rate as its bound avoids that. Laxer rules (three quarters of the best rate, or the age of unconfirmed data) all left the lone writer at 60 to 76 MB/s on some seeds.
Real processes were not measured. No format changed.

**Test.** `a_writer_with_no_bound_does_not_fill_its_own_link_with_unicasts_past_a_dead_server` in crates/transfer/tests/network/faults.rs fails on 8 of 8 seeds without the fix, and passes on 40 with it.
`writers_with_no_bound_keep_nine_tenths_of_the_goodput_of_unicast_past_a_dead_server` is expected to fail, and shows what is left.
