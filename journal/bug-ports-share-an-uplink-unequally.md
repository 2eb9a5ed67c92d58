# Ports share a full uplink unequally (open)

**How it showed.** On `full-uplink.toml` with 256 KiB for each switch, a few writers have nothing settled for over 4 s, on about half of the seeds. With its own 512 KiB that is rare, and
`fanout` has such waits too. With 128 KiB and no `link_mbit`, goodput is about 80% of `fanout`'s.

**Cause.** Each port finds the uplink by its own losses, which are few and uneven, so the limits of one rack's ports differ severalfold and come together slowly. A multicast goes at the pace of the least.

**Tried.** The fixes for [narrow uplinks](bug-narrow-uplinks-fall-below-unicast.md) raised that goodput from 35 to about 53 MB/s. Twice the additive increase shortened the longest waits, but did not end them, and
raised repairs by half. An increase that grows with the time since the last loss gained nothing.

**Test.** `no_writer_starves_behind_full_uplinks` and `tiny_buffers_and_unknown_rates_leave_nine_tenths_of_the_goodput_of_unicast` in crates/sim/tests/routing.rs, which CI expects to fail.
