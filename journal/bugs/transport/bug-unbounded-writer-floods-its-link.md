# With one server dead, a writer with no rate bound lost half of its goodput

**How it showed.** The fixes of bugs [72](bug-72-dead-server-halves-goodput.md) and [81](bug-81-room-left-unused.md) were tried on writers with no bound, which is the
client's default. With one of eight servers dead and links of 1 Gb/s, a lone writer fell from about 120 MB/s to 45 to 77. At a steady 100 MB/s its chunks waited up to 9 s, against 13 ms before those fixes.

**Cause.** Unicast past a missing server is allowed while the writer's own link has room, judged against its bound. With no bound there always seemed to be room,
so the writer sent three copies on a link that was the bottleneck already. The simulator gives every writer its link as a bound, and so never showed it.

**Fix.** A writer with no bound needs evidence: a survey, as before those fixes, or that it has lately had data confirmed at twice its usual rate (`Egress::has_shown_room`).
Writers with a bound decide exactly as they did.

**Cost.** For writers with no bound, that left bug 72 only partly mended. In the transport's model, one run each, in MB/s:

| Writers, link | Before bug 72's fix | With it | With this fix |
|---|---|---|---|
| 1, 1 Gb/s | 120 | 57 | 120 |
| 4, 1 Gb/s | 120 | 205 | 120 |
| 8, 1 Gb/s | 126 | 270 | 247 |
| 8, 10 Gb/s | 1,130 | 2,584 | 1,414 |

Giving each writer its link's rate as its bound avoids that. Laxer rules (three quarters of the best rate, or the age of unconfirmed data) all left the lone writer at 60 to 76 MB/s on some seeds.
Real processes were not measured. No format changed.

## Several writers had no way to show room

**How it showed.** Five such writers got 120 MB/s together, 59% of `fanout`'s.

**Cause.** All shared the one half that was left, so none ever sent faster than its share, and none had evidence of room.

**Fix.** A writer that shares a port with two others or more takes its own link to be as fast as that port, or as the best that it has seen. It has room while it uses under three quarters of that.
It also leaves a whole group that has a full port. Without that, 2 seeds of 40 stayed at 131 and 159 MB/s: four idle ports, whose estimates had grown to twice their rates, kept the mean load too low for narrowing.

## A lone writer took its own queue for full ports

**How it showed.** The first test below failed on 2 or 3 seeds of 100, with 59 to 72 MB/s in place of 120. Which seeds those were changed with every change to the transport.

**Cause.** With no bound, two transfers to different servers overrun the writer's link. The servers take that queue for their own, and cut their estimates to a third. The writer then sends under half of
its best rate, which counted as evidence of room. Its unicasts filled the link again, and kept the estimates down.

**Fix.** That evidence counts only if a port of the half carries more than all that the writer sends, so that other writers are there.

## Where that left them

The transport's model, with servers at 1 Gb/s and chunks of 1 MB, in MB/s. These are the ranges of 8 to 12 seeds, and of 60 to 100 in the first row.

| Writers, link | With the first fix only | Now | `fanout` |
|---|---|---|---|
| 1, 1 Gb/s | 59 to 123 | 93 to 123 | 40 |
| 2, 1 Gb/s | 116 to 241 | 104 to 243 | 77 |
| 3, 1 Gb/s | 120 to 240 | 122 to 193 | 121 |
| 4, 1 Gb/s | 119 to 238 | 144 to 227 | about 160 |
| 5, 1 Gb/s | 119 to 236 | 207 to 247 | 203 |
| 8, 1 Gb/s | 123 to 259 | 254 to 267 | 280 |
| 5, 250 Mb/s | 105 to 120 | 70 to 125 | 50 |
| 1, 4 Gb/s | 121 to 244 | 120 to 246 | 160 |
| 2, 4 Gb/s | 121 to 240 | 153 to 240 | 277 |

**Cost.** Where the dead server happened to leave two halves with no member in common, three writers fall from 240 to about 150. Writers whose links are a quarter of the servers' lose a fifth on average, and up to 40%.
Both stay above `fanout`.

## One or two fast writers stayed on the few halves

**How it showed.** With links four times the servers', they got as little as 75% and 55% of `fanout`'s goodput.

**Cause.** They took their links to be no faster than a port. Their best rate could not say otherwise, as confirmations that come in bunches inflate it.

**Fix.** A writer now measures how fast it sends, and how fast that is carried from the first byte's sending to the last one's confirmation. The second never exceeds the link.
Until the first has been 1.4 times the second, the link has room, so unicast is its own trial. This replaces `has_shown_room`.

| Writers, link | Before | Now, 20 seeds | `fanout` |
|---|---|---|---|
| 1, 4 Gb/s | 120 to 246 | 154 to 161 | 160 |
| 2, 4 Gb/s | 153 to 240 | 249 to 278 | 277 |
| 1, 10 Gb/s | 122 to 223 | 229 to 274 | 273 |
| 1, 1 Gb/s | 93 to 123 | 95 to 123, and 85 at worst in 100 | 40 |

**Cost.** A lone writer with an ordinary link pays for a few trials. Fast writers whose dead server left two halves with no member in common now get only what `fanout` does.

**Still open.** For some seconds after the death, goodput is now and then 75 to 90% of `fanout`'s: on 2 seeds of 100 in the first row, and on about a fifth in the third.

**Test.** `a_writer_with_no_bound_does_not_fill_its_own_link_with_unicasts_past_a_dead_server` in crates/transfer/tests/network/faults.rs fails on 8 of 8 seeds without the first fix.
`writers_with_no_bound_keep_nine_tenths_of_the_goodput_of_unicast_past_a_dead_server` gives 0.59 without the second fix.
`writers_with_no_bound_leave_a_crowded_port_although_the_mean_load_is_low` and `a_lone_writer_with_no_bound_does_not_take_its_own_queue_for_full_ports` run the seeds that showed the rest.
`two_fast_writers_with_no_bound_keep_nine_tenths_of_unicast_past_a_dead_server` and its twin for one writer fail without the last fix.
`a_very_fast_writer_with_no_bound_keeps_nine_tenths_of_unicast_on_every_seed` is expected to fail, and shows what is left.
