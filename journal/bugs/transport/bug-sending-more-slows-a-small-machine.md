# Sending more while behind slows a small machine, which then loses frames

**How it showed.** Two writers (skew 0.8) offered 400 chunks a second for 5 s, nine in ten of 4 MB, to six servers that discard, on multicast.
All shared four cores of a noisy machine. The runs took turns, and only the cap of 7589eba0's rule differed.

| Most transfers for the queue | MB/s | Frames lost |
|---|---|---|
| 64 | 671, 915, 782, 733 | 1,493, 217, 500, 946 |
| 16 | 924, 1,328, 1,409, 1,055 | 849, 0, 0, 0 |
| No such rule | 904, 1,428, 1,272, 1,480 | 467, 0, 0, 0 |

**Cause.** Not fully traced. Only with 64 did writes end as `busy`, and the largest server reach 250 MiB. Resting the rule for 1 or 10 s after a server was busy gained nothing.
Writers with many cores and servers with little memory were not tried.

**Fix.** The cap follows the writer's lanes: 64 with twelve, and 16 with the three of a machine with four cores. The test is `a_writer_with_few_cores_sends_few_at_once_however_far_behind`.
The same load ran again in turn, on a host so busy that neither build carried it. The fix won two pairs of four in rate, and three in CPU, so the table above is the better evidence.

| | MB/s | Frames lost | CPU s/GB |
|---|---|---|---|
| 961c9766 | 593, 682, 884, 652 | 1,345, 1,125, 577, 1,172 | 4.42, 3.89, 3.87, 4.16 |
| With the fix | 430, 930, 758, 1,012 | 1,545, 342, 879, 25 | 3.78, 3.56, 3.90, 3.41 |
