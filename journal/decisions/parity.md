# Resending against Reed-Solomon parity

When members lose different packets, the writer resends the union of their losses. One parity packet mends a different
gap at each, so it need send only as many as the worst member lacks. Writers' links are Larkspur's bottleneck, so
those bytes count.

Commit `5d9bba6` does this as NORM does, with `reed-solomon-simd`. Blocks of 256 pieces have a stock of 16 parity
pieces, computed when first asked for. A request beyond the stock is met by resending. Parity under way suppresses
NACKs, coders keep their memory, and only keepers decode. It ran against `420a8eb` as
[trade-offs.md](trade-offs.md) describes. Ranges are over three seeds.

| Workload | Figure | Resending | Parity |
|---|---|---|---|
| first-light (1% loss) | writer bytes per byte | 1.043 to 1.044 | 1.028 |
| | NACKs | 2,687 to 2,824 | 1,430 to 1,502 |
| | p99, ms | 129 to 144 | 114 to 130 |
| first-light, 5% loss | writer bytes per byte | 1.166 to 1.167 | 1.080 to 1.081 |
| | p50, ms | 83 to 90 | 75 to 78 |
| first-light, 100 kB chunks | writer bytes per byte | 1.050 to 1.051 | 1.048 to 1.050 |
| nack-burst | repairs, MB | 3.2 to 3.3 | 3.1 to 3.3 |
| larkspur-burst | repairs, MB | 121 to 137 | 125 to 141 |
| first-light, real processes, two runs | processor seconds per GB | 24.8, 25.7 | 30.7, 31.3 |
| | p50, ms, on a starved machine | 378, 330 | 698, 654 |
| | writer bytes per byte | 1.044, 1.044 | 1.043, 1.028 |

The simulator's waits leave out the coding. For a 4 MB chunk with five gaps, the best of 20 tries on one EPYC core took
**1.5 ms to encode, and 6.2 ms to decode** at each keeper. That chunk lasts 3.2 ms on a 10 Gb/s link.

**Resending stays.** Parity halves repairs and NACKs under steady independent loss, but at 1% that is 1.5% of the
bytes, and it took a fifth more processor time. Bursts and full buffers take the same packets from every member, and
then parity saves nothing. At Larkspur's steady loss all repairs together were 1.2 MB in 40 GB. We expected the writer's
encoding to be the cost. It is the decoding, at three servers.

Also tried, on an earlier build with one seed:

- Blocks of 64 with a stock of 8 saved less: 17.8 MB of repairs on first-light, against 14.1 and resending's 27.1.
- Two parity pieces sent unasked after each chunk took the p99 of 100 kB chunks from 20 ms to 11.6, and their NACKs
  from 1,432 to 59, for 1.20 writer bytes per byte.

Look again if a network loses 5% for good. A matrix code, which should decode a few gaps more cheaply, was not tried.
