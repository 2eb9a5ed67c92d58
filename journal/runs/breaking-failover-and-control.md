# Breaking failover, the shorter control traffic and the end of the log

An engineer who wrote none of it read what changed between 55e08827 and 4b4a7454 in failover, control messages, recovery and versions, and attacked it. The review of the changed tests goes up to 60273e2b.

## What was found

Each test failed before its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| Some acknowledged copies never got a receipt, so a reader beside that holder alone could not read them. The outside check's `one-old-voter` had 5 such reads in 3,116. | Since f6d64657 a voter leaves out the outcomes of servers that are attached elsewhere. But the rule still confirmed their repeated claims. Confirmations are paired with outcomes in order, so one without its outcome blocked the rest of the entry. | The store drops those confirmations too. | `voter/src/tests/receipts.rs` |
| One bad sector in the last voter's log made `recover` forfeit the sound table beside it, and so deny runs that only the table knew. | A promise has read the log since fb4ef806, and any error ended it. | An unreadable block counts as a damaged record. | `voter/src/tests/log_ends.rs` |
| One rotten record, however old, hid the end of the log. The runs there looked new. | The log was read only as far as its first damage. | The intact records beyond it make their runs doubtful. They are not applied. | the same |
| With four racks, two silent servers took two racks out of use, so a write could put two copies into one rack. | The guess counted the map's racks, and not those in use. | It needs three others in use. | `guesses_leave_three_racks_in_use` |

The first guesses about `one-old-voter` were wrong: the suspicion of whole racks, the quicker change of voters, and a voucher lost in that change. The record ruled out a fault of all receipts, since 27 of 32 reads from a lone holder worked.
Every failure was at one of the two servers whose first voter was cut off. The simulator's seeds had not shown it, as they check receipts only through reads in a minority. With the fix, `one-old-voter` passed.

## What held

No safety rests on the shorter timers. The lease only makes a voter ignore candidates. A read still waits for a round of heartbeats, and a holder that is given up early is replaced, never counted.

These simulated runs have 8 servers and 400 chunks a second for 20 s, with one seed each. None broke a promise.

| Condition | Elections at 55e08827 | Now |
|---|---|---|
| All hosts stall for 0.5 to 50% of the time, 20 to 200 ms at once (7 cases) | 0 | 0, but 1 with 10% in stalls of 100 ms |
| Links of 5 to 40 ms each way, with jitter or with pauses in the load (6 cases) | 0 | 0 |
| 2 or 10% loss, or fsyncs of 40 or 150 ms (4 cases) | 0 | 0 |
| One core each, 60 times as slow | 1 | 0 |
| Three followers, or any three servers, pause for 45 ms in every 300 | 0 | 0 |
| Whoever leads pauses for 60 ms, twice a second | 0 | 3 |
| Whoever leads pauses for 100 ms in every 120 | 28 | 7 |

Links of 40 ms with 20 ms of jitter lost 6 frames of 8,000 to a buffer of 2 s, and none before. The median wait there rose from 777 to 856 ms.

- Writers of up to 1.1 GB/s were paused until they were behind, or had servers restarted under them, or lost 0.03% of their data, with and without multicast. No frame was lost, and no promise broke.
- A transfer that gets no release holds no bytes at its keepers, and ends with the writer's next offer or after 3 s. That is from reading.
- A power cut at each disk operation of a promise and a founding forgets no run, nor does a full disk.
- On real processes, `recover` doubted every run of a log whose first record was rotten. It refused folders of 3e015efd whose log was lost before the upgrade, said why, and denied nothing.
- 150 disaster seeds from 520,000 and 100 heavy seeds from 14,100,000 passed. So did 399 of 400 grey seeds, from 4,100,000 and 4,200,000. In 4,200,195 one of four voters was cut off, another lost half its packets, and writes said `no-majority`.
- Versions were only read, since one version exists.

## What is left

Nothing that was found. A voter whose `seat` file was damaged passed on its table alone, since that file seeds the log's checksums. If it was the last voter, and all copies of a run were lost too, that run looked new.
A CRC can be run backwards, so the seed is now worked out from a segment's first header, and all that follows the table counts as unsettled. `a_lost_seat_costs_neither_the_table_nor_the_end_of_the_log` failed before.

## The changed tests

| Test | Change | Verdict |
|---|---|---|
| Six tests of `lab/sim` that name the seeds 4,004,514, 6,007,069, 7,600,782, 17,009,631, 22,001,164 and 24,000,464 | Their text stayed. But those seeds came to draw grey faults, hard disks or a fabric with no multicast. | **Weakened**, as they no longer ran the workloads that had failed. The six are now pinned, and the tests pass. Other seeds that the journal names may have moved. |
| `drawn_seeds_keep_every_promise` and other ranges of seeds | Three seeds in sixteen have no multicast. `Wide` and `Fanout` get one each, and had two. | The checks are the same. Those two transports get half as many seeds. |
| The judge of disasters | Four excuses are narrower. The operator empties barred disks before another try. | Stricter. The emptying is a step of the disaster page. |
| `recover-ignores-the-end-of-a-voters-log`, `punched-copies-are-reported-as-rot`, `a_throttle_makes_no_write_late…` | They are no longer expected to fail. | Stricter |
| `told` in `transfer/tests/receiver.rs` | The two old cases send an end marker, and keep their times. A third has none. | As strict |
| `a_batch_holds_a_few_milliseconds…` | Its fastest writer has 2,500 MB/s, and had 5,000. A new test covers faster ones. | As strict |
| Two tests of `admission.rs` | They expect 8 or 9 writes at once, and expected 4 or 5. | They follow a changed constant, and are still exact. |
| `a_follower_that_has_seen_all…` | It asks for a hold of 500 ms. | As strict: news must still come within 20 ms. |
| `leader_gives_way` | Its claims are of a kind that is not joined. | As strict: the log carries the 200 kB/s that the test was written for. |
| `a_voter_that_is_behind_catches_up…` | It asks about two IDs, since a lookup of one no longer waits. | Narrower, as the behaviour is. No test says that a lookup of one ID is answered at once. |
| `a_disk_that_does_not_name_its_incarnation…`, `store/tests/store/crashes.rs` | More cases | Stricter |
| `test_a_closed_file_is_stored…` | It stops the clock in gzip's header. | As strict. The test was wrong. |
| `second-choked-leader-stalls-ten-seconds` | Each burst comes from a new process, where one client wrote them all. It is no longer expected to fail. | **Weakened**: no client keeps a stream through the fault. The former script stalled for 0.5 s four times, 2.7 s and **5.4 s** on fbb05388, against a limit of 5. In that run the second leader gave way only then. The machine was busy, so the stall is shorter but not shown to be gone. |
| The checker, for `lossy_link` | Such a link counts as down, and counted as slow. That was changed after grey seeds had failed. | **Looser**: it now excuses `no-majority` and early refusals. That is fair at 50% loss, where a stream is silent for seconds, but it holds at 10% too. The rules on answers and on progress are the same. |
| `a_forwarder_that_loses_what_it_passes_on_comes_last` | After it had failed, it came to count a keeper's copies only from 1.2 s on. | **Looser** in that count, by the second for which a late keeper is avoided by design. Its limits on waits and bytes cover the longer run. |
| `hundreds_of_writers_behind_one_uplink…`, `writer-behind-nat`, `every_write_ends_after_any_mix_of_faults` | A limit for each seed; the write must succeed; 20 more cases, for chains | Stricter |

All other edits only follow new fields and signatures. No test was deleted.
