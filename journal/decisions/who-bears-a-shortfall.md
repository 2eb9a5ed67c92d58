# Who bears a shortfall: why the shift had lost a step

**Problem.** `shift.toml` held [5% less than at 3e015efd](../runs/after-the-worst-cases.md#the-shift-on-tmpfs), and failed by a few writes that waited 2 s while the median was 0.3 s.

**Result.** A byte had not become dearer. The busiest writer bore the whole backlog of a shift's start, and two faults of the transport held single writes for a further 0.3 to 0.7 s. All three are mended, and the shift [now holds 10% more than 3e015efd](../runs/figures-of-0.3.0.md#the-shift-on-tmpfs).

**Method.** Five virtual machines with 32 Zen 3 threads and Linux 6.18, on warmed tmpfs, with no LTO. They differed by 12%, and the last was starved by its host, so compare only within a table.
[A patch](../patches/shift-switches.patch) to c3218d3d has the switches, the traces and the script. Rates are read from the writers' interfaces, and so include headers. Each open-loop row is one run of 9 or 11 s with no faults.

## The two builds side by side

**Wrong guess: that 5% more CPU a byte was the cause.** As a closed loop with 24 writes in flight from each writer, 3e015efd carried 4.18 and 4.05 GB/s, and c3218d3d 4.26 and 4.37. These are CPU s/GB from `perf`, 13 s after the start.

| | 3e015efd | c3218d3d |
|---|---|---|
| The keepers' BLAKE3; the writer's | 1.31; 0.48 | 1.06; 0.39 |
| The copy to tmpfs | 0.41 | 0.29 |
| The servers' reads, in the kernel | 0.71 | 0.72 |
| The servers' loops and lanes, outside the kernel | 0.94 | 1.01 |
| The writers' lanes: sending; the bridge and the sockets; their own work | 0.38; 0.26; 0.32 | 0.41; 0.29; 0.33 |

The earlier figure compared runs at different rates, and a byte is cheaper on a fuller machine.

## The backlog was in the batcher

A shift carries 3.0 GB/s in its first second and 3.9 in the next four, on new pages. At 1,320 chunks a second that leaves a backlog of 4 GB, or 0.9 s if all writers share it.
Two rules give a writer a rate in proportion to its queue. But [batches that grow for a writer that is behind](control-traffic.md#a-writer-that-is-behind) take chunks of 4 MB, and one such moment moves the whole queue into the batcher, where neither rule looked.
The busiest writer had 600 chunks there and 20 in its queue. So every writer got the same rate.

| At 1,320 chunks a second | Longest wait of the busiest writer; of the others, s |
|---|---|
| As before | **3.18**; 0.57 to 1.29 |
| **Wrong guess:** more room in the write window | 3.11; 0.45 to 1.11 |
| **Wrong guess:** a disk window that may grow three times as far | 3.21; 0.50 to 1.04 |
| Both, with 4 writes sending and one more for every 4 that wait | 2.89; 0.29 to 0.82 |
| The same, with no large batches and no waiting for lanes | **1.19**; 0.92 to 1.12 |
| No large batches, and 2 writes sending with one more for every 4 | **1.15**; 0.86 to 1.36 |

So the backlog now counts the batcher's bytes. **That alone was not enough** on a slower machine at 1,360: the busiest waited 4.07 s, and the last six 1.1 to 1.8.
The event loop waits for its lanes there, and finds them idle in two turns of three, so the rule for busy lanes seldom acted. And writes took over 300 ms, where the disk window ends and gives all writers one rate.

A writer therefore takes its host for *overloaded* while lanes are busy beside two runnable threads a core. It then sends four writes and not eight, follows its queue, lets no batch grow, and does not count sending writes against the disks.
On a starved machine that was offered nearly twice what it could take, the nine writers' median waits were then 2.23 to 2.53 s. The four parts were not measured apart.

## The stragglers

**A lone packet that drew no status.** A poll can overtake data that waits in another socket. The writer gave that data up, heard that it had come after all, and went on with one packet.
Nobody answers one packet, so the transfer stood still until the next offer, for about 300 ms. Now data that was only late opens the window again. Writes that were open for over 600 ms fell from 13 and 17 to 0 and 2, of 11,000.

**A queue that was not there.** Some 5 times in 10 s, one server cut its share from 10,000 MB/s to between 40 and 200. Often one writer's data had seemed 3 to 4 ms late for a second.
An offer's mark includes its waits for a processor, and those sometimes fall along a line. The port took that for a clock's skew, and its floor followed the line down for good.

| On five busy cores, in 6 s | Runs of data with a standing delay of over 1 ms |
|---|---|
| As before | 1,337 / 1,513 / 439 |
| No skew at all | 0 |
| A falling line must fall by more than the data's longest wait in the hosts | 2,171 / 1,154 / 384 |
| **By four times that, and each new wait can undo it** | **0 / 0 / 0 / 0** |

The price is that a clock which really is fast goes uncorrected while the hosts are overloaded. Short spikes of delay still cut a share, 0 to 5 times in a run.

These did not stop the cuts: a `late_us` that reaches beyond 65 ms, sealing a run again after a stall, reading the two clocks with no pause between them, and [letting quick data correct the marks](../patches/skew-from-quick-data.patch).
A prompt word of each lone packet, as chains have, did not end the stalls.

## What gained too little

Closed loops, with a switch changed twice a second. A figure after ± is a standard error.

| GB/s | 24 in flight | 70 in flight, on another machine |
|---|---|---|
| As before | 4.56 ± 0.07 | 5.07 ± 0.06 |
| A gap of 8 ms between the log's entries | 4.68 ± 0.04 | 5.12 ± 0.06 |
| `SCHED_BATCH` for the bulk threads | | 5.18 ± 0.08 |
| For all threads, with slices of 10 ms | 4.77 ± 0.04 | 5.13 ± 0.06 |
| Nice 5 for the store's threads | | 5.17 ± 0.09 |
| Servers turn every 2 ms at most; writers every 1 ms | 4.50; 4.53 | |
| No writing ahead; no long bursts; no waiting for lanes | 4.54; 4.57; 4.54 | |
| No receiving lanes; no sending lanes; the library's BLAKE3 | 4.39; 4.31; 4.42 | |
| Steps of 1 MiB into tmpfs | | 4.90 ± 0.10 |

The first four may be worth 2% each. None was kept, since they help only a cluster that shares one machine, and delay lone writes on a busy one.
The kernel's copies gain nothing from alignment: on 32 threads `rep movsb` takes 0.24 s/GB from memory and 0.46 to it, unless the two addresses differ by under 32 bytes within a page.

A file's mapping now grows in place. The faults and unmapping that this reduces took 0.13 s/GB. Its gain was not measured apart, and it helps only tmpfs.

## What is left

- **The start sets the limit.** The machine carries 5.0 GB/s once its files are mapped, and 3.9 on new pages.
- Nothing was done for the cost of a small write, or for the ceilings of one writer and one server.
