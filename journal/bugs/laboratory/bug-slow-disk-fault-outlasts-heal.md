# The `slow_disk` fault could outlast its end by a minute

**How it showed.** In one run of the outside check's `slow`, `pending_claims` stayed at 1 for over 30 s after the last fault. The run had one chunk in a second generation: a retry had replaced
server 3 during its `slow_disk`. That server had to free its copy, and it confirmed no write from 2 s before the fault's end on.

**Cause.** Probably the laboratory. A slowed call slept for 999 times as long as it had taken, and ending the fault did not wake it. A call that a busy host held up for 40 ms thus hung the disk for 40 s.
The record does not prove that this happened. Three more real runs and 18 simulated ones left no claim pending.

**Fix.** The sleep ends within 50 ms of the fault's end. While the fault lasts, it is as long as it was.

**Cost.** None. A real server runs none of this.

**Test.** `a_slowed_call_ends_with_the_fault` in crates/disk/src/faulty/mod.rs.
