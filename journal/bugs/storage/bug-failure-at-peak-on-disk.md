# `failure-at-peak.toml` loses frames on a real disk, because the device slows

## How it showed

`scripts/overload failure-at-peak,multicast,disk,rate=73,writers.skew=1` lost 456 frames at commit fefcfb5, with waits of up to 7.6 s. Its 24 servers share one virtual disk, and ask it for 888 MB/s.
The writers dropped those frames from their full buffers and said so. None had been acknowledged.

## Cause

The device, and not the cluster or the faults. The case ran ten times on a quiet machine, at commit aabedd6 and its parent. After each run, fio alone wrote to the same disk at the same rate for as long:
24 jobs, blocks of 4 MiB, direct, each synced.

| | The cluster | fio alone |
|---|---|---|
| Runs with a slow spell | 9 of 10 | 7 of 10 |
| It began after | 14 to 23 s, mostly 15 | 15 to 19 s, mostly 15 |
| The device then wrote, in a spell of 5 s or more | about 550 MB/s | about 480 MB/s |

- In a spell the device is busy all the time, and a write waits for some 40 ms, against 0.3 ms. There are no discards.
- Outside the spells the cluster wrote 1.4% more than three copies. The one run with no spell lost nothing through all three faults, and its longest wait was 55 ms.
- Seven runs lost frames, from 4 to 473, each in a spell. In the five spells that lasted 10 s or more, three times the goodput was 85 to 93% of what the device wrote, counting the first second, in which the queues fill.

So the load is more than this disk sustains from any program, and goodput follows what the disk gives.

## Fix

None in the cluster. The report now gives the device's throughput, discards and waits for each second, so that such a spell is seen for what it is. Size disks by what they sustain for minutes.

## Test

`a_slow_second_of_the_device_shows_in_its_throughput_and_its_waits`, for the report.
