# A greedy newcomer made steady beamlines lose frames

**How it showed.** In the simulator, beamlines wrote within their shares to six ports of 200 Mb/s. When a greedy one began after 20 s, they lost frames.

**Cause.** A port remembered up to 128 MiB of each beamline's bytes, even those that it had had room for. So the newcomer passed for the modest one, and got eight times their weight for seconds.

**Fix**, in `transfer/src/receiver/crowd.rs`. The memory is 8 MB ([since halved](../../decisions/worst-cases.md#three-tests-that-these-changes-moved)) unless several beamlines write and the port is full.
Figures are a steady beamline's lost frames and longest wait in ms, on one seed.

| Steady beamlines | Before | Short while the load is under 75% | And while one is alone |
|---|---|---|---|
| One of 21 MB/s | 92, 2,211 | 0, 1,265 | 0, 329 |
| Two of 13 MB/s | 99, 2,922 | 0, 435 | 0, 435 |
| Seven of 5.5 MB/s, for 45 s | 77, 3,366 | | 0, 678 |
| One of 18 MB/s, in chunks of 4 MB | 14, 2,290 | 0, 753 | 0, 650 |
| One of 18 MB/s, with fast ports and slow disks | 0, 450 | 0, 526 | 0, 526 |

A limit of 50% on the load did not help. Under lasting overload, a modest beamline's p99 went from 24 to 25 ms with chunks of 1 MB, from 82 to 88 with 4 MB, from 56 to 43 behind full uplinks, and from 282 to 209 behind full disks.
The test is `a_greedy_newcomer_does_not_shut_out_steady_beamlines`.

## Still open

Suspected: where several steady beamlines together keep a port over 75% full with never a dip, a newcomer still has the long head start.
