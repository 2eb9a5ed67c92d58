# One lost probe passed for a dead server

**How it showed.** `first_light_repairs_little_at_one_percent_loss` failed on seed 6 of 20: at an MTU of 1,500, writers sent just over 1.15 bytes for each byte.

**Cause.** Since bug 72's fix, a writer whose link is under three quarters used may send by unicast while a candidate is missing. A server that did not answer one survey counted as missing.
So on a lossy path, with every server well, writes now and then went out in three copies.

**Fix.** For that rule a server must be out of use, or unheard for 2 s. On 20 seeds writers now send 1.115 to 1.125 bytes for each byte.

**Cost.** A writer that learns of a death only by its surveys takes up to 2 s longer to turn to unicast. No format changed. Real processes were not measured.

**Test.** `a_lost_probe_does_not_pass_for_a_dead_server` in crates/transfer/tests/network/workloads.rs.
