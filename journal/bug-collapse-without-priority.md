# Goodput collapses behind a full uplink that gives control packets no priority (open)

**How it showed.** Real processes in network namespaces: 8 servers, and writers with no rate bound behind one uplink of 60 Mb/s, which carries 7.5 MB/s. Its queue holds 16 packets.
Each row is one run of 20 s on a busy machine, with both builds side by side. No acknowledged write was read back in these runs.

| Writers | 881a991: MB/s, longest write, loss | Now |
|---|---|---|
| 24, with priority | 6.0, 7.3 s, 2% | 5.9, 7.1 s, 4% |
| 24, with none | 2.0, 23 s, 61% | 2.7, 18 s, 48% |
| The same with `fanout`, whose ceiling is 2.5 MB/s | 1.4, 23 s, 86% | 1.8, 23 s, 69% |
| 24, with none, after an earlier overload | 0.4, 25 s, 88% | 0.5, 25 s, 86% |
| 3 with chunks of 4 MB, with none, after an earlier overload | 2.7, 13 s, 96% | 2.3, 18 s, 94% |

Runs differ widely: five more like the second row lost only 17 to 22%. With a queue of 8 packets, which the script has, four runs lost 39 to 47%.

**Cause.** Not traced. The controller [assumes](../docs/transfer.md) that offers overtake the data and are spared by overflow. Here they wait and are lost with it, so most likely
the queue passes for jitter, and its overflow for the path's own loss. The switch model always gives priority, so the simulator cannot show this.

**Tried.** Nothing yet.

**Test.** `scripts/repro/collapse-without-priority`, which needs root, and which CI expects to fail.
