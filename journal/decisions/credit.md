# Credit: a limit and a pace

Figures are from `crates/transfer/tests/network`: the real cores on the switch model in virtual time,
one seed, with server link rates not configured. Disks and the log are only delays there.

## The problem

In `collapse.toml` eight ports share 512 KiB, which is 7 jumbo packets each, and about 32 transfers
cross each port (arithmetic). A byte window that fits the buffer is under one packet a transfer. One
that rides out a process waking 5 ms late overflows it. So credit has two parts: a limit, which guards
the socket and stops a writer when a member dies, and a pace, which guards the port.
[rate-against-credit.md](rate-against-credit.md) measures this against loss-driven windows.

Loss is too late a signal with 1% of it random, so data carries a stamp, and the receiver measures
queueing against the offer, which has priority. While a queue stands, the arrival rate is the capacity:
traces showed 62.5 MB/s on 500 Mb/s ports from the second congested sample.

## What failed

| Step | collapse: wide / default / fanout, MB/s | writer-bound | Larkspur at 1/5: keepers replaced, overflow drops |
|---|---|---|---|
| Integrate the error; ignore members with a small *share* | 84 / 135 / 168 | 204 | 2,058 in 3,653 writes, 11,311 |
| Add a delay target that shrinks with loss | 68 / 130 / 149 | 204 | 1,703, 10,118 |
| Shares from measured use; ignore only a small *capacity* | 89 / 169 / 176 | 227 | 0, 0 |
| Final, with the fixes below | 85 / 178 / 184 | 231 | 0, 0 |

- **The integrator wound up both ways.** It reached 4 times the fair share while nobody used it, then
  fell to 0.12 in 20 ms. Shares now start from what the fastest transfer really sends, and a queue is
  drained by a proportional brake.
- **Pacing to the best three shares fed on itself.** A port cut its share, was left out for that, was
  overrun, and cut again. A member that is only shared now stays in the pace set, since the writer has
  other transfers to fill its link. One with a tenth or half of the link is left out: 121 MB/s against 122.
- **Repairs ran at stale rates**, as a transfer with all pieces sent once no longer counted as flowing.
  Behind a full uplink repairs were 40% of all bytes. With that fixed and a slow start, 5.6%.
- **A loss threshold cannot tell overflow from a bad cable.** An uplink's buffer overflows before the
  delay target is reached, so loss must count. At a threshold of 1%, random loss of 1% took writer-bound
  from 226 to 172 MB/s, and a 64 MiB chunk at 10% loss had not ended after a minute. Loss is now smoothed separately for
  samples with and without queueing, and only the excess counts: 226 to 221.
- **The writer's own queue looked like every server's.** Stamps now name when a burst will leave a link
  as fast as the bound. With a link far below the bound, offers overtook seconds of queued data, members
  asked for it again, and repairs kept the queue full after the fault had ended. The random fault mix here
  and the simulator (seed 3393) both found it. Doubling the receiver's wait did not bound the queue; a
  writer-wide cap on unconfirmed data (`egress.rs`) does, and repairs stay under 1%.
- **Stale reports made choice random.** A server not heard lately looked idle beside any that was. Fading
  reports towards the average took the default transport from 166 to 177 MB/s and fanout from 173 to 184.
  Choosing from 8 groups instead of 4 gained nothing (162 against 168).

## What remains

Behind a full uplink the margins are thin: about 80% of the ceiling, with repairs at 4 to 5%. Ports
there do not converge on equal parts. At 20% random loss with stalling processes, rates are still cut
for a while although that cures nothing.
