# 128 writers behind one uplink collapse

**How it showed.** `workloads/congestion/stress/08-128-writers.toml` has 128 writers behind an uplink of 60 Mb/s, with priority for control
packets and all rates configured. In the simulator they get 21% of the link, send 21 bytes for each byte stored, and wait up to 14 s, which
breaks `majority-writes`. With 256 writers and no priority they get 2%. [The matrix](../../runs/congestion-matrix.md) has both.

**Cause.** It has not been traced in the rate controller. That controller paces writers by an estimate, and its credit guards only the
socket, so nothing bounds what they have in the switch when the estimate is wrong.

**Fix.** [The clocked window](../../decisions/clocked-window.md). `hundreds_of_writers_behind_one_uplink_do_not_collapse`, in lab/sim/tests/routing.rs, has 64, 128 and 256 writers.
