# Are the edited fault tests as strict as before?

Every change to an existing fault test or script from f7c1d65 to 84a6740f was read, independently of the fix that made it. So were those of 6f12decd, 80b38beb, b3512f58 and 46b1f0a4; c5c2ca30 and 7cb2aa93 edit none. Renames were only searched for changed numbers and assertions.

## Weaker, and restored

| Commit | Change | Now |
|---|---|---|
| 8f84d49b | The checker passed over generation 0 in any answer, and the outside check's judge passed over such answers whole | Only an unconfirmed answer may have it. The judge also demands three holders and an earlier `recover`, and met 233 such answers in four scenarios |
| 584a0b20 | `of_two_successors_one_yields` repeated `recover` after the two had met, which could end a stand-off | It tells both beforehand, and runs no command afterwards |
| 584a0b20 | The rival's test lost three servers, where it had lost none | [The case that is left](../bugs/recovery/bug-recover-adopts-a-rival.md#with-fewer-than-three-losses) has a test again |
| d4764dc8 | A unit test of the client replaced two tests of foreign servers on real processes | `a_second_init_of_f7c1d65_refuses_only_the_ids_that_a_foreign_server_may_hold` has both, on a saved cluster. It has one foreign server, where the first also tried two |
| 1c0bc242 | A wrong piece panicked the lane that met it, which is now only replaced | Wrong pieces are counted, and there must be none |
| 94c7b1e7 | The turn that must start no sending lane fell from a byte under the threshold to half of it | It is a byte under again, and the threshold itself must start one |

## As strict

| Commit | Change | Why |
|---|---|---|
| 584a0b20 | `--lost` and `--servers` added | Each names only what the test has emptied, so the fault under test is still the one reason to wait |
| 584a0b20 | An old store, not a bare folder, beneath the mount in two scripts; used disks in the log's unit tests | A bare folder is now refused before the rule under test is reached. `a_disk_that_is_only_not_mounted_is_waited_for` has the bare one |
| 584a0b20 | `scripts/promise-check` passes `--adopt ''` | It checks as much, on the operator's word that the promise now asks for |
| d4764dc8 | `drained-while-off` writes nothing after its second `init` | The log is now shut there. `drain` must still refuse |
| 0455fa97 | Two scripts and a test wait for `degraded`, not `healthy` | `healing` outranks `degraded`, so the copies must still be rebuilt. Each also counts the failed disks |
| 6432b710 | A cursor from before `recover` is taken; the ring's test is gone | Cursors no longer expire, and the ring is no longer written. The model test now compares cursors and prefixes too |
| 7f0f8b20 | The model excuses a leader that asks every server | Only in the new mixes with three bad disks or more |
| f5d53556 | Four tests of old formats are gone | No release wrote those. A saved cluster of each release is now opened |
| 883b1d61 | The HTTP parser's fuzzer is gone | So is the parser |
| d76d1906 | A run that discards its bytes may be void | It still demands every chunk, and allows no other incident. It would not notice if every such run were void, which `bench` itself says |
| 9a3f00f3, fd59f191, 851c5e9c, 1c0bc242 | Staged through new interfaces | The faults and limits are the same |
| 1c0bc242 | `a_frozen_byte_cannot_be_written` is gone | Such a write is now skipped, and a fuzzer checks that it is |
| 94c7b1e7 | Two tests of the sending lanes moved to `wire` with the rules. A new transfer takes the idlest lane, where full lanes refused it | That is the new rule. A transfer must still keep its lane, and a full lane be reported. The test of a lagging lane is the same |
| a8f2e715 | The first three restorations above | They add checks and take a retry away |
| b3512f58 | Helpers of the voter's history tests are shared, and the rig's servers answer `SavePosition` | No assertion changed, and a deaf server still saves nothing new |
| 46b1f0a4 | A workload that strikes three voters or more keeps five seats | It still takes the majority away. Such workloads do not try seven |
| 46b1f0a4 | The checker and the old-disk model count seven voters | With six seats or fewer they judge as before. The model's `asks_in_turn` narrows only new searches |
| 80b38beb | The audits wait for moves to end | They demand what they did, and the simulator also demands three racks |
| 6f12decd | Lookups take time in the simulator, and two tests call `follow` in its new form | The faults and assertions are the same |
| 6f12decd, 80b38beb | `a_run_with_two_of_six_servers_paused_and_two_full_passes` tries 65 seeds, and expects the stall under either of its two names | Both names come from one check. Any other first violation fails it, and a fix must now pass all 65. It is an expected failure, so as before it would take a stall with another cause for the known one |

Stricter: the simulator has no operator (7f0f8b20), and the tests of mended known issues no longer expect to fail.

`scripts/promise_judge.py` is unchanged, and takes 0 for a generation. By reading, it can call two unconfirmed answers after a `recover` a breach.

## The clocked window

65557e75 replaced the rate controller. Its changes to tests were checked in the same way.

| Change | Verdict |
|---|---|
| `freezes_cost_a_narrowed_cluster_little_more…` demands 95% of at most 186 MB/s, and no longer 95% of the calm goodput | **Weaker as a ratio.** On seeds 1 to 4 the window keeps 93.5 to 94.6%, and so misses the old limit. That is back as `freezes_cost_a_narrowed_cluster_under_a_twentieth`, which passes since f42c31fd. The new floor stays too: it is 177 MB/s, where the old one came to 173. The window has 180 to 182 with freezes, and the rate controller had 175 to 177 |
| Nine unit tests of `RateLimit`, `PathMonitor` and `LossTrial` are gone | So are those types |
| Nine that fed packets to `RateController` are gone | They read its share and capacity. What they protected is still tested on the switch model: `link_rates_need_not_be_configured`, `random_loss_…`, `overflow_that_shows_no_delay…`, `collapse_runs_near_its_ceilings` with stalls, and `a_server_that_returns_is_used_again`. The window's law has no unit test |
| Two members' requests for a piece, in `repairs.rs` | The rule changed, and both of its sides are tested |
| `updates_apply_in_order…` compares only the first two joins | A new test checks the listeners of every trio |
| Eight tests no longer expect to fail | Stricter, with the same limits |

No test had heavy loss together with jitter. On the relay with busy cores and 20% loss, the window carried 8 to 19 MB/s of the 30 offered, and f7c1d65 25 to 30. That led to ac968d07.

## Series

| Change | Verdict |
|---|---|
| f146388c and 5fab401b excuse frames behind a destroyed pack | **Weaker, and narrowed.** They excused every refusal of every later frame of the run, even before the loss, and a lost end excused the whole run. Now it is that block's frames up to the pack's last slot, after the loss, and never `no-majority`. Frames in the block's earlier packs are still excused, as the history does not say which pack had them |
| Frames need no record, and packs no writer | **Weaker for chunks with such names, and restored.** The history's header now says whether runs are series |
| `holder-serves` is not asked of frames | Weaker, as the guide says: a reader in a minority needs the whole chain |
| The simulator did not ask whether acknowledged packs were synced | It does now |
| With limited disks, simulated hosts flush every sixteenth of a disk | A change of workload. On seed 4 a pack of 1.6 MB fitted none of nine empty disks of 3 MB, which were sized for a few of the largest chunks, of 150 kB. Seeds, disks, frames and limits are the same. A writer [does not split a pack](../../docs/reference/known-issues.md) that finds no room |

## One judge, and more trios

| Commit | Change | Verdict |
|---|---|---|
| f42c31fd | `a_clogged_link_is_not_flooded_again…` went with the egress window | It read that type's state. Its bug was found by `a_writer_whose_own_link_crawls_keeps_its_queue_short_and_recovers` on 20 seeds, which is unchanged and passes on all 20 |
| f42c31fd | `a_port_with_room_is_slow_only…` asks of one peer, and no longer counts among four | It had lost the check that a sound port is not slow. That is back |
| f42c31fd | `freezes_cost_a_narrowed_cluster_under_a_twentieth` no longer expects to fail | Stricter, with the same limit |
| dacf782c, 38104b91 | The test of trios expects 14 for 60 groups, and tries 48 and 200 too | Stricter. The listeners and the thousand addresses are checked as before |
| f42c31fd | `Flaw::NoWriteWindow` also takes away the growing patience and the spreading of questions | The product is held to the same limits. The flawed runs show what these defences do together, and not what the window does alone |
| | `without_the_window_of_writes_goodput_collapses…` wants the flawed writer to collapse on four of six seeds, where it was both of two | Stricter for the product, which must pass six. Weaker for the planted flaw, which still shows that the load can tip a cluster |
| 637b4b21 | On bounded disks, simulated series flush at a sixteenth of a disk, and packs' acknowledgements are audited | Faults and limits are the same, and the audit is new. The load is lighter: a pack that fits no disk is no longer tried |

## The log in cycles

No fault test was edited or deleted.

| Change | Verdict |
|---|---|
| fe765be4 and 4e4cf8a0 change the waits in `small_entries_are_spaced_only_while_bytes_come_fast` | That is the new rule. The waits are still exact, at three rates now, and a full batch must still go at once |
| `a_small_batch_waits_only_for_a_busy_log` passes a calm cadence | The assertions are the same |
| The voter's rig ignores `Gather` | It reads at once, as a driver may. The simulator and the driver's own test do hold crowds back |

## The store, hashing and the C library

| Change | Verdict |
|---|---|
| `a_fast_flow_is_written_in_large_parts` expects four parts for two, and the other tests of `write_ahead` follow new signatures | As strict. The part was halved, the sizes are still exact, and the queue under test is still 4 MiB |
| The test of `send_lanes` reads each lane's bytes from the backlog | As strict: the same lane is full, and the other must now be listed too |
| `spares_are_given_up_long_before_the_thread_is_full` is now about a full machine | The same levels. The rule changed for a machine with idle cores, which has its own test |
| The tree hasher's test also compares with `blake3::hash` | As strict. It had to, since `Digest::of` now uses that hasher |
| `damage_fails_the_ranges_near_it_and_no_others` reads no range before the damage | Stricter: the stored subtrees must serve |
| The client's tests moved to `read/tests.rs` and `put/tests.rs` | No word changed in the move. Later edits only follow signatures |
| The C library's tests passed with a buffer that was returned at the write's answer | **Too weak.** `a_buffer_is_not_touched_after_a_timeout_while_the_lanes_are_busy` caught that flaw in five runs of six |

## Three bad disks, slow leaders and the last holder

| Commit | Change | Verdict |
|---|---|---|
| 43d2790b | `whatever_a_server_was_told…` waits for copies to spread | Stricter. It keeps its faults and assertions, and also demands three racks |
| 43d2790b | `a_vote_from_before_the_restart…` puts off a heartbeat | As strict: it still asserts the forgotten vote, and the old leader's commit after it. But it is weak. Both forms pass even if votes count unconfirmed and a recovery round asks for no new term |
| 03a002f4 | The model of copysets keeps what a backup waits for, not the backup | Stricter. The plain backup is still among those tried, every earlier flaw must still be found, and two more |
| 03a002f4 | `two_racks_take_writes…` first forgets the former copysets | That is the new rule. A backup from before the leader's next tick now waits for a silent rack. The rig's tests of a rack that is off go through the real forgetting |
| 03a002f4 | `stop_voter` blanks the note, and no longer drops it | The same, but that a folder stays a copy |
| 43d2790b, dbf07a58, 46841776 | Three tests no longer expect to fail | Stricter, with the same limits |
| 46841776 | `Flaw::NoWriteWindow` also restores the old timer of a roll call | No demand on the product changed. The flaw stands for a dozen defences, so its tests do not show what the window gains alone |
| 1c6684d8 | `voter-runs-out-of-descriptors` sets `repair_after` to 60 s, and allows 8 s for the return, not 30 | As strict. The shortages are the same, and a voter that stays down or gives up its seat still fails it. It no longer shows that the default outlasts the first shortage, of 3 s |

## The outside check's scenarios for recovery

78f0844d, 2ca069d8 and 94a770d6 were read and run by someone who did not write them. They weaken no earlier scenario or rule: with five seats, `healthy` demands what it did. 24fd0814 has the changes below.

| Scenario | Verdict | Now |
|---|---|---|
| `seven-voters` | 2ca069d8 dropped its followers and its lister, because they saw probes that the record lacked. Its log is never replaced, so they belong there | Probes are recorded and read back, and the observers are back |
| `new-runs-during-recover` | It retired unread the one write that it demands, and did not check that `recover` still ran at the power cut. The wait of 94a770d6 is fair, but 20 s and then 30 s are far more than the documents' "within seconds" | It does both. The limits are the same |
| `restored-voters-and-an-emptied-holder` | `recover` must succeed without `--lost`, which is no weaker. A retirement that failed went unnoticed | That is a failure to stage |
| `forgotten-voters` | Sound for answers and lost chunks. It takes either `resume` or `recover --force`, so it does not judge which is needed, and its check of `status` would pass on one from before the power cut | Unchanged |
| `stalling-leader` | It judges what it claims, though B14 promises no change of leader | Unchanged |

## The outside check on few cores, and a listing in a shortage

| Edit | Verdict |
|---|---|
| 3f66c152 allows a write's `busy` on fewer than eight cores that were full | As strict on eight or more. Three new lies guard its edges. |
| 24fd0814 reads probes back | Stricter. |
| 860415e7 replaces a test of `combine` with one of the whole disk set | As strict: it shows that the listing waits for the disk. |
| ac1bdd16 excuses a drained holder if a generation was never seen | Narrow: it needs both, and its test shows that either alone is still a breach. |
| 25c45545 rewrites the checker's case for frames | Stricter. |

## Sealing and archiving

| Edit | Verdict |
|---|---|
| bf6da0f0 makes three helpers of the series' tests public, and adds an import | As strict. No assertion changed there, or in f141e887 and edc0196e. |
| d4713ddf adds rollbacks to `scripts/archive-soak` | Stricter. |

## Limited keys and quotas

| Edit | Verdict |
|---|---|
| 5afd7b93 looks for each group of alerts in its own process | Stricter: a metric that another process serves no longer counts. |
| f1c260a0 waits for a quota's warnings | As strict on the product's promise. It demands them at exactly 80%, where 100% had passed, but no longer at the first try. |
| f1c260a0 expects `NotLimitable` for a server, not an admin | That is the new rule, and a new test bounds the limited admin. |
| f1c260a0 demands `AccessDenied` of a revoked access key, not any 403 | Stricter. |
| 69401579 adds a quota to the test of restarts and `recover` | Stricter. |
| 18abe1ac, 36674256 and c97d57cc follow new types in the tests of frames, reads and the gate | No assertion changed. |

## Fair shares and hedged reads

| Edit in d3c6adc1 | Verdict |
|---|---|
| Two tests in `log_relief.rs` take their span from `REPORT_LIFE` | The outage's span was 2 s already. The other grew from 1 to 2 s with the product, and no document promises either. Both followed a constant and would pass if relief ended early, so they now check 1,999 and 2,000 ms. |
| `a_hundred_writers_take_turns…` is no longer expected to fail | Stricter. |
| All others gain fields or arguments | As strict. |

Each of its seven new tests failed on a planted fault: equal weights, turns in order of arrival, `busy` for all alike, hedges to any holder, a fixed wait, a stamp forgotten early, verdicts left unsplit, or reads that never yield.
The order of the real store's queue and extreme numbers in offers had no test, and now have one each.

## Gaps in series, faster scrubs and forks

| Edit | Verdict |
|---|---|
| b847cbf0 adds `--adopt` to `recover_brings_back_the_frames_behind_a_pack_whose_record_is_lost` | Stricter on answers: it keeps every assertion, and demands that the frames are neither denied nor replaced before. `recover` alone no longer has to bring them back, which is the product's change |
| c0207c59 sets `max_heal_bytes_per_s` in `an_unexplained_copy_stays_counted_until_a_walk_after_an_expiry_has_ended` | As strict. The walk has the same 4 MB/s, which the old setting no longer bounds |
| 9365b661 adds a lookup and 300 runs to `new-run-waits-for-recover` | Stricter. It still fails if the recovery ends before the questions about the old run |
| 72c5510b replaces `test_a_forked_child_is_told_to_connect_again` with `test_a_forked_child_is_told_to_follow_anew` | As strict for what still cannot cross a fork, and the child's `close` must still spare the parent. `test_clients_and_arrays_go_on_in_a_forked_child` covers the client |

## The log's windows, and two excuses in the checker

| Edit | Verdict |
|---|---|
| 3dfbf81d needs all of three voters that have been four | Exact: it is the product's own rule for a majority. Three that were never four, a learner and a server with no seat are still no excuse. |
| 3dfbf81d excuses a former holder once all three later ones were destroyed | It was too wide: "no good copy is left" held of disks that nobody had read. It now needs all three audited, and `disks_that_nobody_read_do_not_excuse_a_former_holder` shows that. |
| 04f8fed5 changes `it_grows_with_answers_and_shrinks_without` | The rule changed: a silent log keeps the window for 600 ms, where it shrank after 300 to 600. The test is as exact on both sides of the new limit, and adds that a slow log still shrinks it. |
| 32884cdb drives `small_entries_are_spaced_only_while…` and the cadence's tests by decisions, not bytes | As strict. The same three waits are demanded to the nanosecond, and bytes are no longer an input. |
| 5afd7b93 looks for each alert's metrics at its own process | Stricter. Another process's metric no longer counts, and a new group of alerts fails the test. |

## The log's reserve

| Edit | Verdict |
|---|---|
| bcaee5c0 gives `on_full_disks` a number of servers, and puts them in the rig's `no_room` | As strict, by reading. Both earlier tests keep their five servers, faults, waits and assertions. `no_room` only keeps a machine with no voter from taking a new seat, where the rig would otherwise panic on the full disk. All five have seats, and the server that is added later is not in the set. |

## The store and the data path

| Edit | Verdict |
|---|---|
| c97f9c83 fits the lanes' tests and `fuzz_header` to new types | As strict. |
| e63b94c9 moves two rates in `a_faster_server_cuts_a_chunk_into_fewer_parts` | As strict: they follow the new constant, with the same counts. |

## Seats, archives, quotas and lanes

| Edit | Verdict |
|---|---|
| 232c9784 expects back only the chunks that have a copy left | The old test was wrong: it could wipe all three holders. The new one names each chunk where the old counted lines, and keeps every later assertion. |
| 6d5047d4 drops `test_object_metadata_replaced_on_put` from the pinned S3 tests, and adds three | Right. It passed only while no metadata was kept, and the guide says that the first stays. |
| 2aa65f2e changes `a_quota_bars_only_new_ids_and_an_older_order_does_not_undo_a_newer` | Stricter. It keeps the refusal at the third claim, and adds one at the first. |
| ec85ac3f and the probe's later fix let the probe through the slow proxy | As strict. Otherwise the probe would be held in place of the upload, and the race would not be staged. |
| d5e79c2c gives `a_writer_with_busy_lanes_sends_in_proportion_to_its_queue` twelve lanes | As strict: the same five counts, and a new test for fewer lanes. |
| a16a79e5 removes `a_small_chunk_is_kept_while_large_ones_hold_every_lane` | It goes with the lanes that b8b348cc had added. No release promised that, and the known issues list the wait. |
| 07f748e1 adds a shortage of over 12 s to `voter-runs-out-of-descriptors` | Stricter. |
| 6014af3c runs two known issues' seeds side by side, and 2124dec8 lets a simulated test take longer before it is called hung | As strict: the same seeds and the same checks, all in virtual time. |
| 3c3ecc44 splits `the_packs_that_wait_behind_a_refused_one_are_refused_with_it` | The rule for `busy` changed. The new test demands that each later pack asks at once and carries its wait, which keeps the 2 s. The half for `no-majority` is as it was. |
| 7b4b8a41 stops the alarm in `test_a_wait_for_a_pipe_answers_ctrl_c` | As strict. That happens only after `download` has ended, and the process must still die of the interrupt. |
| 1ec7d794 changes the table in `a_longer_transfer_is_striped_on_a_busier_machine` | As exact for the new constants, with one more row. |
| bba1c0d8 adds an assertion on the exported axes | Stricter. |
| d42a6c3f adds two assertions to the test of a limited admin | Stricter. |

ad563b9e's `only_a_busy_leader_is_punctual_within_half_a_second` fails once the count of messages is taken out.

## A crowded rack, and `busy` on slowed links

Both were judged by reading. 7037db76 has the only edit of the outside check's judges from 961c9766 to 33c2cdb5.

| Edit | Verdict |
|---|---|
| 9aabef30 lets `copies-stay-in-one-rack` try its put up to ten times | As strict for its bug. The faults, the 60 s and both verdicts are the same, and neither is tried twice. Only `busy` is retried, which is right when every voter's disk is full, and a failure to stage still fails the script. It no longer notices if such a put is refused most of the time. |
| 7037db76 lets `facility_judge.py` excuse `Busy` while something is slow, full or overloaded | No promise is weaker. `series`, `groups`, `rights`, `archives` and `tiers` record no such event, so they are judged as before. Of the new scenarios only `shares` does, where B11 and D5 allow `busy`. D41 still demands each of the modest beamline's writes within 2 s, and `unavailable` and `no-majority` are still breaches. But D41 leaves out the flood's first 4 s, so there the excuse covers the modest beamline too. |
| 7037db76's other edits | As strict. They add roles and parameters whose defaults are the old values. |

## SIGTERM, and seven voters with many names

Both were judged by reading.

| Edit | Verdict |
|---|---|
| 41d5c8fa sets the clients' `stopping` from a new thread | As strict. Python runs a handler on the main thread, which may hold the event's lock, and that lock is not reentrant. A load now stops one thread's start later. No rule, limit, rate or seed changes, and a client that does not end still breaks D15. |
| 20f6bfbd starts seven servers in `recover-fails-with-many-server-names`, and takes four logs | As strict. The old script started too few for [seven seats](../../docs/internals/consensus.md#seven-voters). Four of seven, like three of five, is the least loss that ends the majority, and the script still demands that it has ended. The 2,000 names, the three tries, their timeouts and the read-back are the same. Five seats with many names are no longer tried. |

## Three faults of the outside check

Someone who did not write these edits read them. The last two are as strict: only IDs that the operator adopts may pass a quota.
**The first was undone.** It kept the deadline, but no longer demanded that a write of the first 2 s succeeds. So `seven-voters` fails as before.

| Edit | What was wrong, and what is demanded now |
|---|---|
| `seven-voters` begins its second probe 2 s after the last start | Voters beside empty ones [listen for 2 s](../../docs/internals/consensus.md#empty-and-damaged-disks), and a writer must say `no-majority` sooner. So the one try passed only if the voters happened to start early. There is still one try, which must succeed within 20 s of the last start. |
| `rights` adopts what `recover` withholds, as the runbook says | Promise 20 allows withholding, and the scenario took it for a loss. The new rule *withholds-only-unseen-excess* demands that such an ID was never acknowledged or read, is under a quota that the adopted IDs overfill, and is found afterwards. The second `recover` must list nothing, and lead to health. Only those IDs may pass the quota, and they excuse no `over-quota` until `recover` has named them. So [that open bug](../bugs/recovery/bug-withheld-ids-fill-a-quota.md) still fails the scenario. |
| `chunks_in` stops where a file ends within a header | It crashed there, at 46 of the 53 places where a small record can be cut. A record that it leaves out can only break a rule. |

`seven-voters` and `rights` then held on seed 8707, on which both had failed, and the first on 8909 and 9010 too. A try of the first on 8808 had stopped at a missing import, before its probe.
That run of `rights` withheld nothing. So a shortened copy raised the quota just before the log was lost: nine IDs were withheld, D18 held, and the open bug broke D30 499 times.
`--spoil` on that record shows that the new rule catches its lie. Two older lies about quotas were not caught there; the one for the edited rule is caught on the full run's record.

## A bench that ended before its server was killed

`a_server_that_ends_unasked_fails_the_run` once found no server to kill. It failed after 11 s, where a whole run takes 9, so its search of `/proc` had probably stalled until the run was over.
We did not see such a stall again in 478 searches. 8feb5b82 stops the bench during the search, and changes no assertion. With a delay of 10 s put in, the test fails without that and passes with it.

Reviewed independently: it is as strict. By reading, `bench` would miss a server that dies between the end of the load and `settle`, which restarts it. That is not mended.
