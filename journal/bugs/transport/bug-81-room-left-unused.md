# Bug 81: the cluster said that it was full while two servers were 90% empty

**How it showed.** With four of twelve servers full, 606 chunks were stored against `fanout`'s 790 (`scripts/repro/transport/room-left-unused`).

**Cause.** Two servers were in no half whose other members had room, and writes stayed narrowed. Unicast to idler servers was tried only
after a survey, which chunks under 240 KiB and fast links never get.

**Fix.** While a candidate is missing, unicast competes with the halves without a survey. 785 chunks are stored.

**Cost.** More unicast while a server is missing: see [bug 72](bug-72-dead-server-halves-goodput.md).

**Test.** `servers_whose_partners_are_full_are_filled_too` in lab/sim/tests/routing.rs: 0.77 without the fix.
