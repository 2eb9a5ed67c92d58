# Open: a chunk that fits no disk is tried for ever

`chunkcast sim --seed 31000190` fails `writes-settle`. Two writes of 150,001 bytes neither settle nor are refused for 25 s. Nothing is lost.

Its servers have `disk_gb = 0.003` and 20 or 21 disks, so each disk's part is at most 150 kB. Every `Keep` of those chunks fails as full, about every 30 ms.
By the code, one chunk that is larger than an eighth of a store does not make it count as full. So the servers go on saying that they have room, and the writer never says `no-space`.

A server should refuse an offer that is larger than any of its disks could hold, and the writer should end the write when too few servers are left.
