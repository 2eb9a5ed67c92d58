# When a spare is promoted

Figures are from `crates/transfer/tests/network`, in virtual time, with processes that stall for up to 2 ms.

A fixed timeout is too slow for a frozen server and too quick for an election, when it would double every
write just as the cluster is weakest. So both tests are relative. A member is silent only while some other
server is heard, and late only once another keeper has finished the same step. As a backstop, lateness may
add one copy in ten writes, which is 3.1 disk bytes per byte (arithmetic). All six writing (trade-off 1) was
not built here.

| Case | Disk bytes per byte | Longest wait |
|---|---|---|
| 300 chunks of 4 MB a second; each second a server dies, one freezes, and a disk drops to 2% | 3.014 | 44 ms (median 14) |
| The same with 8 kB chunks | 3.015 | 35 ms (median 4) |
| One disk for all, slowed tenfold, and elections of 400 to 600 ms | 3.019 | 1.7 s |
| A fifth of Larkspur with dead, frozen and slow servers | 3.000 | p99 24.6 ms, against 24.1 |

Keepers are named at the offer and can be changed for nothing until the last piece, which is why a dead
server costs so little: it has shown itself by then.

## Overload was the surprise

With disks at a tenth of their speed and 32 MiB of memory a server, goodput stayed at the disks' 600 MB/s
throughout, but writers wasted bytes.

| Change | Writer bytes per byte |
|---|---|
| First version | 3.03 |
| Spares may use only half the memory | 3.5 |
| Stay busy until the refused chunk would fit; wait for a busy group instead of unicasting | 1.27 to 1.58 |
| No unasked prefix to a server that has just refused | 1.02 |

We blamed the fall-back to unicast for the third row, and lengthened the wait twice, to little effect. It was
the 64 KiB prefix of many refused offers. A longer back-off also hid it, but let the winners keep winning
(Jain's index 0.88 at 32 ms).
