# A holder whose disk hangs cost a few writes over 2 s

**How it showed.** In the simulator, one disk of eight all but stops under 400 small chunks a second. On six seeds of eight, one or two writes take 2.08 s, so a writer with 2 s of buffer drops them. 97fe7f1 does the same.
With four real servers and one frozen file system, 3 and 25 of 600 writes were late in two runs, the latest after 2.8 s. Each run had a cut or a freeze of 1 s just before. Every write was acknowledged in the end.

**Cause.** The disk hangs after it has stored the chunk, and before it has noted the commit. The server still answers `Expecting`, and the roll call gave such a holder 2 s.

**Tried.** With 1 s in its place, no frame was lost on 16 seeds. It was not kept, since a shorter wait [sends overloaded holders their chunks again](../transport/bug-slow-holders-are-sent-chunks-again.md). In that file's burst of 2,500 chunks it was slower on all of 12 seeds, and one of them left 747 writes unsettled, against none.

**Fix.** A writer learns how long after the other two its last holder usually confirms. One that alone is late gets that long, 400 ms at least, and 64 times the holders' usual answer time.
So overloaded holders, whose answers are slow, get as long as before. So does the holder of a writer's first write, and one that this write has already failed to replace.

**Test.** `no_write_waits_two_seconds_for_a_holder_whose_disk_hangs` in lab/sim/tests/slow_disk.rs.
