# Ports share a full uplink unequally (open)

**How it showed.** On `full-uplink.toml` with 256 KiB for each switch, a few writers have nothing settled for over 4 s, on about half of the seeds. With its own 512 KiB that is rare, and
`fanout` has such waits too. With 128 KiB and no `link_mbit`, goodput is about 80% of `fanout`'s.

With 128 KiB, 12 servers and uplinks no faster than one port, some writes take over 10 s. The fixes for [bug 73](bug-73-congestion-collapse-shallow-buffers.md) and its kin **made that more common**:
9 simulated seeds of 12 have a write that waits too long, against 3 before. They also raised goodput there from 10.3 to 15.4 MB/s, which is why they stay. `fanout` has 18.4 MB/s and no such waits.

**Cause.** Each port finds the uplink by its own losses, which are few and uneven, so the limits of one rack's ports differ severalfold and come together slowly. A multicast goes at the pace of the least.

**Tried.** The fixes for [narrow uplinks](bug-narrow-uplinks-fall-below-unicast.md) raised that goodput from 35 to about 53 MB/s. Twice the additive increase shortened the longest waits, but did not end them, and
raised repairs by half. An increase that grows with the time since the last loss gained nothing.
The starved writes stayed with any one of five parts of those fixes switched off, and with all three for narrow uplinks. They were not traced, so their cause may be another.

**Test.** `no_writer_starves_behind_full_uplinks`, `no_write_starves_behind_tiny_buffers` and `tiny_buffers_and_unknown_rates_leave_nine_tenths_of_the_goodput_of_unicast` in crates/sim/tests/routing.rs, which CI expects to fail.
