# Behind uplinks of 200 Mb/s, goodput is below unicast's (open)

**How it showed.** `full-uplink.toml` with `fabric.uplink_mbit=200` for 12 s gives 38.9 MB/s in the simulator, against `fanout`'s 47.4.

**Cause.** Not traced.

**Fix.** Not tried yet.

**Test.** `narrow_uplinks_leave_nine_tenths_of_the_goodput_of_unicast` in crates/sim/tests/routing.rs, which CI expects to fail.
