# Bugs found

Each with how it showed, its cause and its fix, up to commit fcecef5. Later bugs have [a file each](../README.md#one-file-for-each-bug), and [known-issues.md](../../docs/reference/known-issues.md) lists those that are open.

## A dead disk under a live server was never healed

- **Showed:** in review; `a_server_whose_disk_has_failed_lets_itself_be_fenced` and its twin for a hung disk.
- **Cause:** the log counts a server's copies while it pings. With its index unreadable the server could not
  list what it had lost, and went on pinging, so its chunks had two copies for good and `status` showed three.
- **Fix:** after a failure, or 60 s on one job, the server stops pinging and is fenced. It still serves reads.

## A slow log stopped all acknowledgements

- **Showed:** in review; a test with a log that takes 2 s, which went when claims ceased to be repeated.
  Simulated (24 servers, 400 chunks of 20 kB, `slow_disk` at 0.0005 on all voters, so a 1 s fsync), the longest stall
  was the fault's whole 39 s, and the median wait 19.4 s. After the fix they were 3.3 s and 1.9 s.
- **Cause:** a claim was repeated after a fixed 700 ms, and only the newest number's outcome is heard. So every
  outcome of a slower log came too late, and the repeats added to its load.
- **Fix:** the wait doubles after a repeat, up to 8 s, and otherwise is twice what the last answer took.

## A write was acknowledged with a holder that had said it had no copy

- **Showed:** in review; `a_write_is_never_acknowledged_with_a_holder_that_says_it_has_no_copy`.
- **Cause:** the log names a wiped server until that registers. The writer started over on its first `Nothing`,
  got the same verdict, and took the second `Nothing` for the end of the roll call.
- **Fix:** it starts over every 200 ms, until the log has made up the copy or the write times out.

## Readers could make a server refuse writes, and flood the log

- **Showed:** in review; 18,000 reads of missing chunks made a server `Busy`, and 10,000 damaged copies made
  546,144 claims in a minute of virtual time.
- **Cause:** each failed read opens a `Damaged` claim, which stays until the chunk is whole and was repeated each
  second. These shared one bound with writes and with rebuilding. Readers also asked wiped servers as readily as sound ones.
- **Fix:** failed reads may fill a quarter of the bound, a server repeats about 1,000 claims a second at most,
  a full table no longer stops rebuilding, and readers ask a holder of an old incarnation last.

## A `get` could return another chunk's bytes

- **Showed:** in review; `the_record_of_another_id_is_no_answer`. It takes a forged `Answer`, which a process with
  the same key can make.
- **Cause:** the bytes were checked against the record in the answer, but that record not against the ID asked for.
- **Fix:** a record of another ID is ignored.

## With no leader, nodes dialled dead voters in a tight loop

- **Showed:** as simulated seeds that took over 8 s of real time, where the median took 0.1 s;
  `dead_voters_are_not_dialled_in_a_tight_loop_beside_a_live_one`.
- **Cause:** a node rested when its round reached the last seat, but skipped that seat if it had a line to it.
- **Fix:** it rests after as many refusals as there are seats.

## A minority took over 2 s to refuse, in three ways

- **Showed:** in 8 of the first 10,000 simulated seeds, and twice more after the first two fixes.
- **First cause:** a voter's word that the leader was gone counted as proof that it had led until then, even when
  another cut had held that word up for a second. Only a word that is on time counts now;
  that rule has since given way to [dated proof](../decisions/slow-is-not-dead.md), and its test to `a_lost_majority_is_known_within_1700_ms_however_late_the_pongs_are`.
- **Second cause:** a new leader told every voter that it heard them, before it had. Behind a one-way cut, each
  election thus restarted the clients' wait. It now says so only after an answer, and then at once.
- **Third cause:** a client behind a one-way cut took the pulses that a voter sends at each election for answers
  to its pings. Those are now `NewPulse`; `news_of_a_leader_from_a_voter_that_does_not_answer_counts_for_nothing`.

## A writer whose own link crawled never recovered

- **Showed:** in 4 of the first 7,000 simulated seeds: up to 88 bytes sent for each byte, and no write settled 20 s after the
  fault had ended; `a_writer_whose_own_link_crawls_does_not_bury_it_in_repairs`.
- **Cause:** control packets overtook the data in the writer's own queue, so members asked for it again, and
  the repairs kept that queue full.
- **Fix:** a writer bounds the data that no member has confirmed (`sender/egress.rs`).

## Writes stalled for seconds after frozen servers woke

- **Showed:** among the 7 of 10,000 simulated seeds that had 4 to 10 s with no write settled in a healthy cluster.
- **Cause:** answers and data that had waited out the freeze raised the writer's round trip to 1 s and the
  receivers' queueing delay to its cap. Both fell only with traffic, and every NACK waits a multiple of them.
- **Fix:** a long round trip falls at once on a prompt answer, and the queueing delay halves every 200 ms;
  `a_few_prompt_answers_undo_a_flood_of_stale_ones`.

## A moment's false leader restarted a minority's wait

- **Showed:** in 2 of 10,000 simulated seeds, as a `no-majority` 2.3 and 2.5 s after the cut.
- **Cause:** a leader that wakes from a freeze, or a follower that gets a held-up heartbeat, vouches for a lost
  leader for up to 400 ms. It decides nothing, but a client on its side began its wait again.
- **Fix:** after 600 ms with no leader, one that returns ends the wait only if it stays for 500 ms.
  Its test has since been removed. By arithmetic, a false leader within those
  600 ms could still put the refusal at 2.5 s.
- **Second fix:** there are no false leaders. A voter vouches for 700 ms from when the heartbeat left that a majority
  last answered, by real clocks; followers get that date by an echo of their own clock. A longer probation could not
  have closed it, as a false leader at 1.79 s still holds the refusal back for as long as it stays;
  `a_voter_that_wakes_in_a_minority_vouches_for_no_leader`.

## A writer stalled for 4 to 8 s after its faults had ended, in three ways

- **Showed:** in 5 of 10,000 simulated seeds at 26a0a07, as `majority-writes`.
- **First cause** (1894, 3034, 8590): a member drew its wait before a NACK as a time, up to 24 round trips, while a
  freeze had stretched the round trip to its cap of 500 ms. The estimate came down at once; the wait did not. It is now
  kept in round trips; `a_wait_that_began_under_a_stretched_round_trip_shrinks_with_it`.
- **Second cause** (4937, 8615): offers overtook the data queued for a member's slow link, so it asked for all of it again
  and again, until that queue was 10 s long. It now waits while the writer's older data trickles in;
  `nothing_is_asked_for_while_older_data_still_drains_from_a_queue`. The switch model then drained such a queue at the
  old rate even after the fault, but a link that stays slow does the same.
- **Third cause** (502, brought out by the second fix): such a member, once promoted, stayed in the pace set and gave no
  credit. Lateness was judged only against keepers that had finished. A keeper that starves for 1.5 s is now replaced.
  At first two such members replaced each other in turn beside a healthy spare (5690, 5939), or rejoined the pace set.
  They now come last, and stay out of it until they are promoted.

## A copy that only seemed damaged was never freed

- **Showed:** in 24 of the first 1,500 seeds with hazards, as `surplus-freed`.
- **Cause:** a read error that passed had the copy flagged and replaced. Only the server's memory knew, so after a
  restart the copy verified, and nothing asked the log about it again.
- **Fix:** flagging a copy counts as a lapse, which the server hears of when it next registers. A mark on its own disk
  would not do, as that is the disk that fails; `a_server_that_restarts_after_it_reported_damage_claims_everything_again`.

## A damaged copy was forgotten when a full disk refused its replacement

- **Showed:** in one simulated seed with hazards, as `surplus-freed`.
- **Cause:** storing the new bytes took over the copy's entry, and their failure dropped it. With no note, no scrub looked at it.
- **Fix:** the old copy is verified and claimed again; `a_damaged_copy_that_could_not_be_replaced_is_not_forgotten`.

## Heavy loss stretched every small write to 500 ms

- **Showed:** in review. `every_write_ends_after_any_mix_of_faults` had excused its seeds with 20% loss from ending with under
  10 open writes. With no faults at all, 0 to 24 of 100 looks found as many, so we first took the test for wrong.
- **Cause:** a small transfer is first polled after 1.5 times the usual time to settle, and that time included the wait. When most
  writes lose some packet, it grew to the keepalive. Besides, a port's capacity was cut on chance loss, and came back slowly.
- **Fix:** a polled write counts for at most 9/8 of the usual time (`waiting_out_lost_packets_does_not_feed_on_itself`), and a rate
  carried for 50 ms with no queue is believed. With the rate control of [credit.md](../decisions/credit.md), all 60 seeds pass without the excuse.

## Four loose ends, by reading

- A voter whose disk hung still answered, and counted as caught up until the log was 8 MiB ahead. It must now gain
  within 10 s; `a_voter_whose_disk_stays_full_or_hung_loses_its_seat`. One with a full disk did lose its seat, after 23 s.
- A voter was not tried again if its seat file could not be read just once.
- A scrub kept an entry for each damaged copy. Beyond 2,048 it leaves them to the log and to a later walk. If such a copy
  only seemed damaged, it stays until the server restarts.
- Closing a stream gave back the memory of reads that the disk had yet to finish.

## Released copies stayed for ever on a disk that had been full

- **Showed:** `chaos.toml`, seed 5, on the relay: 53 times `surplus-freed`. A slow conductor had by chance put a
  rollback, a full disk and a restart of one server within 3 s. Aimed at, it left 682 copies; the simulator left none.
- **Cause:** the server claimed its copies again and was told to free them, but the journal's 64 spare pages ran out.
  A failed free was dropped, on the reasoning that such a copy has no note and is claimed at the next start. These had notes.
- **Fix:** the free is repeated, and the lapse is not made good before it succeeds. `full_disk_after_a_fence` in
  `scripts/black-box` left 115 copies before.

## New clients said `no-majority` of a healthy cluster

- **Showed:** `voters_die_for_good` in `scripts/black-box`: 4 puts failed once the founding voters had been replaced.
  Loads never saw it, because their clients live long and follow the map.
- **Cause:** a cluster file names only the founders. A client asked one storage server for a map after 800 ms, and
  the next 500 ms later, but gave up at 1,100 ms. So it had one try, which a dead server used up.
- **Fix:** with no word from any founder it asks after 150 ms, then another server every 50 ms, or at once if refused.

## `drain --wait` said that a server could be stopped while it still voted

- **Showed:** `add_and_drain` in `scripts/black-box`.
- **Cause:** it waited for the copies to move, and a few copies move faster than a seat.
- **Fix:** it waits for the seat too.

## Two things that the checker let pass

- **Showed:** in reading it against [the promises](../../docs/reference/promises.md). No run had done either.
- **Cause:** a holder whose disk was not audited counted as good, so a record could name a destroyed machine for
  ever. And a minority could answer `busy` where it must say `no-majority`.
- **Fix:** both are violations. A `put` with a timeout under 1.1 s and no leader in reach now says `no-majority` too.

## `status` said `healthy` with a voter's disk gone

- **Showed:** `any_two_holders` and `three_servers_lose_their_disks` in `scripts/black-box`, once each, on a quiet machine. They
  emptied a disk, waited for `healthy` as an operator would, and emptied the next. The majority was lost for good. No answer was wrong.
- **Cause:** health looked at servers and copies. The emptied server was up and its few copies were rebuilt, but its seat was dead.
- **Fix:** `status` names the seats that are silent or behind, and says `degraded` until they are back or replaced.
- **Mended later:** in the second run the seat was still not replaced after 4.7 s. The disk was emptied within 130 ms of an election, so
  by our reading the new leader never saw its old incarnation, and waited for `repair_after`.

## From running the congestion figures

- **A slow port was forgotten** (slow-receiver.toml, simulator: 106 MB/s against 119). Its data came 84 ms late, after
  the release, and was not sampled. See [rate-control-under-noise.md](../decisions/rate-control-under-noise.md), as for the next.
- **1% random loss on busy ports passed for overflow** (collapse.toml: 119 MB/s against 173).
- **The relay accused writers of breaking their bound** (`rate_over_bound` 1.06 and 1.09). It counted a ping on a stream
  at once, and lumped datagrams that a starved thread read later in at the ping's time. Our first guess, that the wait
  for the model's lock was added to their time, was a real flaw too, but fixing it did not end the accusations.

## Ten seconds with no write settled, and no fault

- **Showed:** once, in `real_multicast_sends_each_byte_once_where_fanout_sends_it_thrice`, while others wrote and deleted gigabytes on the same disk.
  10.4 s is suspiciously near a claim's life.
- **Cause, by inference:** the disk. Both writers resumed within a millisecond of each other, and the log made only 25 batches for 60 chunks, so the
  40 delayed chunks' claims were not counted as they were written and then left to expire. A separate process that synced 4 KiB five times a second
  on that disk later saw single syncs of 7.45 s and 6.22 s, and 39 over 0.3 s, in 46 minutes.
- **Fix:** none, and the test is unchanged. The stall itself was not reproduced. On a shared disk, give the tests a `TMPDIR` on a tmpfs.

## A read waited for a frozen holder although two others could serve it

- **Showed:** as reads of 1.4 s in the simulator, with slow fsyncs and a frozen leader.
- **Cause:** a holder refuses a chunk until it hears of the commit. A fetch asked each holder once, and started over only
  when all had failed, which a frozen one does after 1.5 s.
- **Fix:** while only a silent holder is left, the others are asked again;
  `holders_that_refused_are_asked_again_while_the_last_is_silent`.

## Retiring a run crashed the voters of a debug build

- **Showed:** in the whole test suite, as `no-majority` in every test that came after a retirement.
- **Cause:** two changes that each passed alone. One measured a voter's load as the growth in the count of chunks, and the
  other let that count fall. Both were tested in release builds only, where the subtraction wraps.
- **Fix:** the load is the growth in the count of commits, which never falls.

## Reads timed out in a healthy cluster of 600 servers

- **Showed:** in the read-back on 192 virtual machines, twice.
- **Causes:** large reads that shared the reader's link were all hedged; and a reader closed its streams beyond 256, until it had no port left.
- **Fix:** a window, and 2,048 streams; `many_large_fetches_take_turns_and_are_not_hedged_for_waiting_on_each_other`. See [scale.md](../decisions/scale.md).

## Chance loss cut a slow port to 64 kB/s

- **Showed:** in 2 of 10,000 simulated seeds at 862948b (3461, 8531), as `majority-writes`. Both have links of 100 Mb/s, an MTU of 1,500,
  5% loss and 5% reordering. We first blamed 8531's slow link and its three servers. A trace of the port showed the fall begin before that fault.
- **Cause:** loss is overflow if samples with a queue have more than those without. A burst of 9 kB waits behind itself for up to
  0.7 ms at any pace, so all but 14 packets in 15 s counted as queued. The path's own loss was never learnt, and each loss cut an eighth.
- **Second cause,** from varying that workload: with jumbo frames, small chunks set the path's delay, and full packets looked queued.
- **Fix:** neither wait counts as a queue; `chance_loss_in_bursts_that_queue_behind_themselves_is_no_overflow` and the test after it.

| 8531's workload at 30 chunks a second; p99 in ms, three seeds | Before | After |
|---|---|---|
| MTU 1,500 | 27,420 to 31,508 | 124 to 129 |
| MTU 9,000 | 590 to 4,398 | 132 to 380 |
| MTU 9,000, 2 ms of delay and 2 ms of jitter | 962 to 3,078 | 644 to 907 |

In the simulator, the first fix took nack-burst.toml from 186.5 to 185.5 MB/s. The second changed nothing in collapse, full-uplink or slow-receiver.
**Open:** jitter of milliseconds can still pass for a queue, as the last row suggests.

## The switch model kept a mended link slow

- **Showed:** seed 8948, as 7.5 s with no write settled after 300 ms of a slow link. A later change of timing hid it, but its
  workload still failed under 8 of 60 seeds.
- **Cause:** a packet's departure was fixed when it joined a queue. What a link took in at 2% of its speed left at that speed,
  with all that came later behind it. A real port sends what it holds at the speed that it has now.
- **Fix,** in the model: a change of speed moves every waiting departure, later as well as sooner;
  `what_a_link_has_queued_leaves_in_order_at_its_new_speed`. With the fixes above, none of the 60 fails, and the longest stall fell from 6.8 to 0.3 s.
  Writers still queue more at a link that has just slowed than it can soon carry. Links that stay slow for 6 s or for good are still drawn.

With these fixes, all 10,000 seeds passed at 80c6b40, e1d40f8 and fd40fc4.

## A server with several disks kept a released copy on the full one

- **Showed:** in review, and then in `a_release_fails_if_any_disk_refuses_it`.
- **Cause:** a release goes to every disk, and the best outcome stood for all. Disks that lack the copy succeed, which hid the
  refusal of the full disk that had it. So the retry never ran, and a retired run could keep its space until the next start.
- **Fix:** a release fails if any disk refuses it.

## A long freeze of the process could cost a server a healthy disk

- **Showed:** in review, and then in `a_disk_is_dropped_for_hanging_but_not_because_the_process_was_frozen`.
- **Cause:** a job that was open before and after a freeze of a minute made its disk count as hung. With one disk that passes
  when the job ends. With several, the disk is dropped until the next start, and all its copies are rebuilt.
- **Fix:** each tick adds at most a second to a job's age.

## A snapshot gathered the whole feed for one write

- **Showed:** in review, and then in `large_rows_do_not_pile_up_for_one_long_write`.
- **Cause:** two changes that each passed alone. One wrote a snapshot's rows 262,144 at a time, taking them for records. The other
  added up to 8,192 rows of 1,024 IDs each. By arithmetic that is 150 MB to 2 GB in memory and in one write, and both ends abandon
  a transfer that stalls for 5 s, so a new voter might never have joined. We did not reproduce the stall itself.
- **Fix:** rows are also written once they reach 24 MiB.

## The S3 gateway's range of an empty object ended at 2^64 - 1

- **Showed:** in review, and then with boto3: `Range: bytes=-5` was answered with `Content-Range: bytes 0-18446744073709551615/0`.
- **Cause:** the last byte of an empty range was computed by a subtraction, which wraps in a release build.
- **Fix:** an empty object is sent whole.

## Not explained: a writer that waited 4 s

Seed 3461 broke *majority-writes* at 710dfe4. It has passed since, but any change of timing deals the seeds anew, and nobody found the cause.

## `audit` saw only a server's first disk

- **Showed:** the new outside scenario `several_disks` found 219 records whose copies the audit did not list. Every chunk was read back.
- **Cause:** the command was older than `more_data`, and nothing ran the two together. No data was at risk, but rot on the other disks went unreported by it.
- **Fix:** it audits every folder. The scenario is unchanged.

## The checker expected a rolled-back server to keep its old copies

- **Showed:** `overlapping-faults.toml` in the simulator with seed 108, as three `holder-serves`. Server 10 was rolled back at 42 s and cut off at 58 s.
- **Cause,** from the trace: it came back as a new incarnation, the three chunks were rebuilt elsewhere, and it freed them at 44 s, as the
  log told it to. So `unavailable` was true. The checker knew that of a fence and a drain, but not of a rollback.
- **Fix,** in the checker: such a holder is excused if a later placement leaves it out;
  `a_holder_that_was_rolled_back_is_excused_only_if_it_was_replaced`. The workload is unchanged.

## A wiped voter kept its seat for the whole of `repair_after`

- **Showed:** `a_folder_that_was_removed_by_hand_is_rebuilt` failed once, as `status` never said `healthy` again.
- **Cause,** from reading: the leader knew of a wipe by the change of incarnation. It missed one that came before it took office, or within 250 ms of the voter's last word.
- **Fix:** a seat that is silent for 10 s while its server is up is replaced. The test is unchanged.

## `follow` accepted a cursor from the future

- **Showed:** in review. `follow --cursor N`, with N beyond the newest commit, waited quietly and then skipped every chunk up to N.
- **Cause:** the voter checked the cursor only against the oldest commit that it remembers.
- **Fix:** it is refused as bad input (exit code 2). A majority confirms each such request first, so a voter that merely lags never
  refuses a true cursor; `a_cursor_beyond_the_newest_commit_is_refused_by_every_voter`.

## `ls --missing` passed runs that had gaps

- **Showed:** by hand. It said nothing for `lyso_12.4keV_0703.cbf`, for two series in one folder, for `run4` beside `run42` and for a
  mistyped run, and it exited 0 even when it printed gaps. People run it before `retire`.
- **Cause:** it took the last number before the first dot for the index, and pooled every ID under the prefix.
- **Fix:** names are sorted into series by their shape, and every number that varies is checked. Gaps and unknown runs exit 3.
  We first meant to take the last number before the extension, but `img_0017_300K.tif` then makes each frame a whole series of one.
  The price of checking every number is a false alarm for names such as `T300_1` and `T310_1`, which `--pattern` settles.
  Tests: `no_way_of_naming_frames_hides_a_gap`, and `honest_answers.rs`.

## Commands that reported what they had not done

Found by reading every command. The tests are in `honest_answers.rs`, `test_hdf5.py` and `test_client.py`.

- `put` of a folder skipped a file that had a record, even if its holders were dead. It now writes every file, so that three holders confirm it.
  It also passed over sockets and pipes in silence, and succeeded on an empty folder, such as a mount point with nothing mounted.
- `scrub` left out the servers that were down, and exited 0.
- `drain --wait` said that a server could be stopped while it might hold a chunk's last copy, or after the drain was called off.
- `status` and `doctor` exited 0, whatever they found, if their output went to a reader that had stopped.
- `get -o` did not sync the folder, so a power cut could undo its rename. This one has no test.
- Python's `status().short_of_copies` was 0 when nobody had counted, and `export(missing="mark")` of a mistyped run wrote a file of fill values.

## A missing journal file made the store destroy chunks

- **Showed:** by hand. With its newest journal file removed, a store opened without a word and punched out the chunks that the file had named.
- **Cause:** it checked that the files were consecutive, but not that the last one was there, and it took every record that it did not know
  for a torn write.
- **Fix:** the file of the next page always exists, so a journal that ends at the end of a file has lost one, and the store refuses to open;
  `a_missing_newest_journal_file_is_an_error_and_costs_no_bytes`.

## A read-only disk served nothing

- **Showed:** ext4 turned read-only after write errors, and `get` failed for a chunk whose last copy was intact there. The server did not restart.
- **Cause:** every file was opened for writing, even to be read, and a server with several disks never asked a failed one again.
- **Fix:** files are opened read-only for reads, a store opens on a read-only disk, and reads fall back on a failed disk;
  `a_read_only_disk_serves_its_copies_before_and_after_a_restart` and `a_read_only_disk_still_serves_reads_but_backs_no_claim`.

## Errors of disks and key files that were dropped

- A voter's seat file that could not be read counted as no seat, so the server did not vote and did not say why;
  `an_unreadable_seat_is_not_taken_for_an_absent_one`.
- A folder that could not be entered counted as absent, in `init`, `configure` and the voter's start.
- A client whose key could not be read went on to the next key, and then blamed one that did not exist.
- A damaged saved map, an unreadable block of the journal and a failed read of a chunk were handled, but not logged.

## The S3 gateway gave wrong answers, and one upload could wedge it

Each has a test in `python/tests/test_s3.py`. [Files in parts](../decisions/files-in-parts.md) has the design that replaced the uploads held in memory.

- A repeated `CompleteMultipartUpload` got 404 for an object that was stored, and a wrong checksum of the whole object was accepted.
- Two takers of a lock with `If-None-Match: *` both won.
- `encoding-type=url` was ignored, so clients decoded keys that were not encoded.
- Public ACLs, tags and a bucket's object lock were accepted and dropped, and aborting an unknown upload succeeded.
- A Version 2 signature was valid for ever, and a presigned URL for as long as it asked. The library checks neither.
- Parts filled the memory that completing and reading needed. With no key, 1,024 idle connections locked everyone out.

## A second `init` made servers delete committed chunks

- **Cause:** servers could not tell the new log from the old, and freed a committed copy when its claim expired.
- **Fix:** [an identity for each founding](../decisions/foundings.md), and no committed copy is freed for want of a record; `a_second_init_deletes_nothing_and_denies_no_chunk`
  and `a_copy_that_the_log_has_lost_is_kept_and_reported_until_it_is_discarded`.

## One server's key could delete any run

- **Cause:** the leader did not inspect forwarded batches, and servers purged whatever any peer's map called retired.
- **Fix:** [signed retirements](../decisions/signed-retirements.md); `a_voters_key_cannot_retire_a_run` and `a_peers_map_deletes_nothing_without_an_admins_signature`.

## `retire` reported what it had not done

- **Showed:** `retire frame.raw` said that space was being freed, and the chunk stayed. A mistyped name could never be used again.
- **Fix:** both are refused, and `--chunk` deletes a chunk with no run; `retire_deletes_only_what_exists_and_can_delete_a_chunk_with_no_run`.

## A server called itself settled in the middle of a rebuild

- **Showed:** `surplus-freed` in one of 240 simulator seeds. The audit came 1 ms after a late rebuild had stored a fourth copy, which the log was about to release.
- **Fix:** a server is not settled while it has advice to follow or a fetch under way.

## A lost journal page, or a zeroed end, cost the copies that it named

- **Showed:** by reading, while mending the missing file. The store gave up its identity, rightly, but then punched out the records that it no
  longer knew. A test even required that they be unreadable.
- **Fix:** it frees nothing until the log has judged its history, and takes every whole record back if that history is not intact;
  `a_destroyed_page_costs_the_identity_and_no_copy` and `records_past_the_journals_end_stay_until_the_log_has_judged_the_disk`.

## `retire` stopped ingest, and freed little of small chunks

- **Showed:** retiring 240,000 chunks on ext4 with `discard` gave 138 s with no acknowledgement. Chunks of 1 to 4 kB gave nothing back, and
  neither did a drain.
- **Cause:** each copy was journaled and punched out singly, on the thread that also wrote checkpoints, and writes waited for those. A hole
  frees only whole blocks. A draining server never learnt that its copies had moved.
- **Fix:** [segments-or-extents.md](../decisions/segments-or-extents.md); the tests are in `crates/store/tests/store/space.rs`. A draining server claims
  its copies again and again, so the log releases those that have moved.

## A retry was acknowledged with no living copy

- **Showed:** by hand. Destroy a chunk's three holders, and put it again before they are fenced. The put exited 0 and the chunk was gone.
- **Cause:** the log answered `Surplus` from its record, the fresh copies were freed, and the writer gave up on three silent holders as it would on one.
  The checker excused every chunk whose three holders were destroyed, and no draw destroyed three.
- **Fix:** see [retries](../decisions/retries.md). Test: `a_retry_that_is_acknowledged_with_no_living_copy_is_caught`.

## Rotten copies were still on the disk at the audit

- **Showed:** `faults_of_disks_break_no_promise` failed once with two `surplus-freed` violations on the server that had the rot. With no readers, so that only
  the final scrub finds the rot, a load of 80 chunks failed in the same way on 2 of 5 seeds.
- **Cause:** it was a race and not a leak. The log told nobody when it replaced a damaged copy, so the server found out by repeating its claim once a second.
  The audit began 400 ms after the last rebuild plus the time to read everything back, which on a small load is less.
- **Fix:** the log now tells a server at once that its copy has been replaced. That word can be lost, so the audit also no longer guesses: it waits until each server
  says that it has no copy in progress. A copy that a server had forgotten would still be reported.
  Tests: `a_damaged_copy_is_freed_as_soon_as_it_is_replaced_with_no_timer` and `copies_that_are_found_rotten_just_before_the_audit_are_freed_by_then`.

## A full cluster looked healthy

- **Showed:** with every disk full, `/ready`, `status` and `doctor` said that all was well.
- **Cause:** a server knew that it was full only from a refused write, and forgot after 500 ms so as to let the next one try.
- **Fix:** it measures its space four times a second and tells the leader; `a_full_cluster_says_so_reads_retires_and_takes_writes_again`.

## A large `retire` froze the voters

- **Showed:** after 20 million records were retired, writes to a new run stalled for 17 s, and a dead voter could not be replaced.
- **Cause:** each removed record left a tombstone, and scans walked them on the voter's thread. Each retirement also began a new survey of all records.
- **Fix:** a run is cleared as one range, in [a table that needs no tombstones for that](../decisions/clearing-ranges.md);
  `retiring_writes_no_more_for_a_large_run_and_leaves_none_of_its_rows`, `retiring_sets_off_no_survey_of_the_other_records`.

## With two shifts kept, no voter could be replaced under load

- **Showed:** by arithmetic, and then in `a_voter_is_replaced_under_load_although_its_snapshot_outlasts_the_log`.
- **Cause:** a snapshot was of one moment, and the log since that moment was gone before the copy ended.
- **Fix:** [checkpoints travel with the snapshot](../decisions/live-snapshots.md). The first version stopped sending them when it had *read* its last page, and that
  test showed that a slow receiver still fell off the log. They now go on until it has *stored* that page.

## Voters filled their own disks until `retire` failed

- **Showed:** with five full voters and five empty servers, the table used up the fixed reserve of 128 MiB on all voters at once.
- **Fix:** the reserve follows the table, and writes stop before the last 128 MiB;
  `writes_stop_while_the_log_needs_a_voter_that_is_short_of_space_and_retiring_goes_on`.

## A forgotten `init` left a dead cluster, and the tools blamed the network

- **Showed:** by following docs/operate/deploy.md as a newcomer would. The servers logged only "serving", and `doctor` checked nothing, since it first waited for a voter.
- **Fix:** a server's vitals, which need no voter, say whether its own voter runs and whether it has ever met a leader. The log, `status` and `doctor`
  name a forgotten `init`, a folder of another user's and a wrong MTU. `init` is advised only if no server has ever met a leader, because after
  lost disks it would be the wrong remedy. The tests are in `first_day.rs`.

## Healing stopped behind a hung leader, a rotten table, or frequent elections

- **Showed:** by hand, with an fsync that never returns, and with one flipped bit in a voter's table. `status` said healthy in the second case.
- **Cause and fix:** see [the voters' own disks](../decisions/voters-own-disks.md). The tests are in `voter/src/tests/own_disks.rs` and `upkeep.rs`.

## A vote for a candidate's earlier boot counted for its later one

- **Showed:** the exhaustive model of old disks lost a committed entry, with five voters and one rollback. No run of real code ever did.
- **Fix:** a voter compares the candidate's log again before it confirms its vote; `a_vote_for_an_earlier_boots_log_is_not_confirmed_for_a_shorter_one`.
  [Old disks](../decisions/old-disks.md#what-an-exhaustive-model-found) has the steps.

## A mostly full cluster lost frames although there was room

- **Showed:** in the simulator, with 60 of 600 servers having room, one writer lost 1,144 of 1,248 frames.
- **Cause:** full servers forgot that they were full, so they answered every probe with "ready", took the next transfer whole, and refused it only then.
- **Fix:** they stay full until they are measured to have room, which alone brings the loss to 0. The voters also tell writers which servers are
  full, so that a new writer wastes no transfer on finding out, and does not probe 540 servers twice a second;
  `no_frame_is_lost_while_a_tenth_of_the_servers_have_room`.

## The transport's tests passed on one seed only, and writers herded

- **Showed:** on seeds 1 to 20, five of the tests failed with their limits unchanged. On many machines, a few servers took nearly all unicast copies.
- **Cause and fix:** see [congestion-control.md](../decisions/congestion-control.md). The tests now run on a range of seeds, and
  `no_server_takes_over_twice_the_mean_load` is new.

## A majority that was only slow was called `no-majority`

- **Showed:** 327,507 times in `log-starved.toml`, with no partition, and in every collapse.
- **Cause:** the answer rested on a timely word of a leader, which an election or one late ping took away.
- **Fix:** [dated proof of a majority](../decisions/slow-is-not-dead.md); `voters_that_are_a_second_late_are_not_taken_for_a_lost_majority`.

## A read was `unavailable` with a holder in reach

- **Showed:** during a collapse with the voters cut off.
- **Cause, by reading:** the client gave up after six rounds of datagrams in 600 ms, whether or not any had been answered.
- **Fix:** [lookups go over streams](../decisions/reads-without-a-leader.md), and a server counts as out of reach only after 2 s of silence;
  `a_slow_server_is_waited_for_and_a_silent_one_is_not`.

## Elections waited for seconds with a majority up

- **Showed:** in about one simulated seed in a thousand, once the checker allowed `no-majority` for only 2 s after an outage.
- **Causes:** one write to a hung disk was taken for the disk's speed. Pre-votes kept the backoff of failed elections. Requests for votes that had
  queued up during a pause each counted as a failed election.
- **Fix:** each as named; `elections_that_failed_on_hung_disks_do_not_delay_the_next_outages_end`,
  `requests_for_votes_that_queued_up_during_a_pause_do_not_lengthen_the_next_wait`.
- **On the way,** new random draws made two older tests fail, and both had been passing by the luck of their seeds. A split vote took 640 ms against a
  limit of 600, so one of two simultaneous candidates now withdraws; the longest of 3,000 seeds is 370 ms. And a voter forgot its leader whenever it installed a snapshot.

## A server that returned to its voter could wait for ever

- **Showed:** by reading, minutes after the timer that repeats claims was removed.
- **Cause:** after a detour by a voter with no leader, the route looked unchanged, although no outcomes are sent on a stream in reserve.
- **Fix:** every change of voter repeats the claims; `a_return_to_a_voter_by_way_of_one_without_a_leader_changes_the_route`.

## One reader could take a voter's memory, or a server's reads

- **Showed:** 11 kB of requests grew a voter by 940 MiB, four stalled streams blocked a server's reads, and reads of absent chunks became claims.
- **Cause and fix:** see [a share for each key](../decisions/client-shares.md).

## A new client with no majority and a short timeout was told `busy`

- **Showed:** `put --timeout 1` exited 6 in the outside check `every_voter_loses_its_log`, which wants 5.
- **Cause:** `no-majority` had come to need 1.7 s without proof of one, and every earlier deadline was called `busy`.
- **Fix:** a client that has no leader, and has had no such proof since it started, says `no-majority` at its deadline.

## A minority took over 2 s to answer a write that was committed just before the cut

- **Showed:** an overload seed of the simulator, as *minority-refuses*. The write was acknowledged 2.02 s after the cut.
- **Cause:** a committed write waited up to 2 s for a holder that answered but had not yet marked the chunk committed.
- **Fix:** once the majority is lost it ends with `no-majority`, and a retry settles it; `a_minority_does_not_wait_for_a_slow_holder`.

## No leader for 1.4 s with four voters up, when the first leader after a restart of all died at once

- **Showed:** seed 2155 at commit 6a206f6, as *no-majority-has-cause*; one of 3,200 seeds.
- **Cause:** the other four had a floor that only the dead leader had reached. Three waits then ran one after another: 1 s before they
  measured it again, up to 600 ms in that survey for the silent voter, and an election timeout.
- **Fix:** only the 600 ms protects anything, namely two old disks at once, and it stays. The survey now starts after 200 ms with no leader, and a voter whose
  floor falls stands at once. The exhaustive model already lets a voter measure again at any time. In 200 runs of
  `a_floor_whose_only_owner_dies_delays_the_election_by_under_a_second`, the stall fell from a median of 1,455 ms (longest 1,780) to 700 ms (longest 820).
- **Price:** with two old disks at once, the last voter that has an entry may now be silent for 0.8 s before it is done without, where it had 1.6 s. The
  documented bound is 600 ms, as before.

## A hung holder hid from a read that its chunk was retired

- **Showed:** seed 5603 at commit d48364a, as *unavailable-has-cause*. A `get` ran out of time 2.5 s after a partition had ended.
- **Cause:** the chunk was retired just after it was located. Two holders refused, and the third had a hung disk. A read never asked its voter while a
  fetch was open, and each fetch waited 1.5 s for the hung holder. Between fetches, the voter's old record started the next before the question was due.
- **Fix:** once a holder refuses, the read asks the log again while it fetches, and follows a newer placement;
  `a_silent_holder_does_not_hide_that_the_chunk_was_retired` and `a_silent_holder_does_not_hide_that_the_chunk_has_moved`.

## The simulator's operator believed a leader that had just woken

- **Showed:** seed 7826 at commit d48364a. There was still no majority 120 s after the faults.
- **Cause:** in the harness. Two voters were wiped and a third restarted, which [needs an operator](../../docs/internals/consensus.md#old-disks), and the seed had one. All servers
  were then paused until the faults ended. The operator looked in that very instant, saw the old leader, and left. The leader resigned 96 ms later.
- **Fix:** the operator leaves early only when a `Locate`, which needs a majority, is answered. It still acts only if there is no leader after 10 s;
  `the_operator_is_not_misled_by_a_leader_that_wakes_without_a_majority`.

## A cluster that could take no frame said that it was healthy

- **Showed:** `scripts/promise-check --seed 3 full_until_retired`, in four runs of four. On disks of 250 MB, writes stood still for 10 s and more, while three or more
  servers reported 1 to 21 MB free and `status` said `healthy`. An operator who retires when it says `full` would have waited for ever.
- **Cause:** the free space was a sum of pieces, none of which need take a frame, and each measurement made the server forget that it had just refused one.
- **Fix:** a store that has refused a chunk reports no free space until one piece would take that chunk; `a_store_that_refuses_frames_reports_no_free_space`.

## `recover` said that there was nothing to recover

- **Showed:** `scripts/promise-check recover_beside_the_old_leader`. It ran 0.2 s after three followers lost their disks, and exited 2. Nothing was harmed.
- **Cause:** it believed `status`, which no majority confirms, and the old leader had not stepped down yet.
- **Fix:** it first makes a lookup, which needs a current majority.

## A retry was acknowledged with a holder that its own fresh copy has replaced

- **Showed:** seed 4782 at commit 7319d5f, as *synced-when-acked*, for three chunks. No other put sent the same bytes, and no fault struck that holder.
- **Cause, as the log shows it for one chunk:** the retry named servers 4 and 5 as suspects, and also sent both a fresh copy. Server 4 was confirmed
  as a holder. Server 5's claim then replaced it, it freed its copy, and 0.1 s later the put was acknowledged with the old placement.
- **Wrong guess:** that the writer could wait for its other keepers. Under overload they took longer than any bounded wait, and the seed still failed.
- **Fix:** the record named three servers that had the chunk, so nothing was lost. The log now remembers for 10 s that a suspect has claimed its copy again, and no
  claim of the same round of the retry displaces it meanwhile.
- **A second mistake:** at first this bound *every* retry. An outside check killed the suspect 3 s after it had answered, and the next retry took 10.7 s and timed out
  with five servers healthy. Each naming of suspects now carries a number of its own; `a_suspect_that_answered_one_retry_can_be_replaced_by_the_next_at_once`.

## A retry waited 10 s to replace a suspect that the log was keeping

- **Showed:** seed 5218 at commit 4a24882, as *majority-writes*. It looked like overload, but one write of one byte was all that waited.
- **Cause:** the fix above. The suspect claimed its copy again, but its verdict did not clear the suspicion at this writer, which was cut off 0.1 s later.
  The writer then sent the chunk to a dozen other servers, twice over, and the log turned each away until it had forgotten that claim.
- **Fix:** once the log has turned a replacement away, the next copy goes to the suspect itself, if it is usable;
  `a_retry_turns_to_a_suspect_that_the_log_will_not_replace`. A suspect that dies between its claim and its verdict still makes that one retry wait.

## A backlog outlasted its faults by over 4 s at 20% loss

- **Showed:** cases 704, 873 and 1021 of `every_write_ends_after_any_mix_of_faults`.
- **Cause and fix:** see [the congestion controller](../decisions/congestion-control.md#heavy-random-loss-after-faults).

## A small write waited 112 ms for a frozen keeper

- **Showed:** seed 16 of `dead_frozen_and_crawling_servers_cost_tens_of_milliseconds`.
- **Cause:** another server had woken from a freeze 400 ms before. Its stale answers were each clipped to four retries, but each raised the
  retry for the next, from 1 to 23 ms, and quiet transfers take no samples that would undo that. Then one keeper's being
  overdue put off the first poll of the other two by a whole patience.
- **Fix:** an answer that took four times the patience is ignored if another has overtaken it, and a keeper that has not
  answered is polled on time; `a_server_that_wakes_from_a_freeze_slows_no_timer`. The longest wait for 8 kB on seeds 1 to 20 is now about 30 ms.

## Writers left out a crowded port one after another, and flooded it

- **Showed:** thousands of overflow drops at one port, on two seeds of `a_burst_at_204_receivers_draws_few_nacks`.
- **Cause:** ten writers shared the port. Its queue made one writer's credit later than that writer's patience, so the writer went on without
  it at its own full rate. That lengthened the queue, and the others followed.
- **Fix:** a port that is nearly full, mostly with others' data, may hold a transfer up for 100 ms longer.

## Overflow that shows no delay passes for random loss

- **Showed:** the collapse workload on gigabit ports with uplinks of 4 Gb/s, in its first 2.5 s. With 512 KiB for each switch, 35% of the bytes
  are repairs, and with 150 KiB 64%. No test has this shape.
- **Cause:** in a trace with 2 Gb/s uplinks, few packets waited 200 µs, so ports were seldom busy. They learnt losses of up to 0.6 for each packet received as the path's own.
- **Fix:** see [bug 73](transport/bug-73-congestion-collapse-shallow-buffers.md).

## With unicast on separate machines, three of twelve servers took most of the copies

- **Showed:** in the first [half-hour run](../runs/many-machines.md#half-an-hour-on-small-disks), at commit 027c22b. In the median 10 s the three busiest servers took 78% of the copies
  (46% at least and 96% at most; an even spread is 25%). Which three it was kept changing. One disk was full for 0.25 s. No frame was lost.
- **Cause:** a writer called a server slow when its reported capacity was well under that of the best three of its twelve choices, and that
  outweighed the bound on load. Capacities are estimates. Where delays vary they differ widely, and a server that is avoided gets no traffic that would correct its estimate.
- **Fix:** a server that already has 1.5 times the mean number of a writer's copies is no longer a measure for the others. A port that is both slow and
  full is still avoided. With nine of twelve ports at 30% of the others' speed, the busiest server took 2.3 to 2.7 times the mean on eight seeds, and now
  takes 1.5. The tests with one slow receiver keep their figures. See `a_few_quicker_ports_do_not_take_over_twice_the_mean_load` and
  `noisy_estimates_of_capacity_do_not_unbalance_the_servers`.

## A voter's memory went on rising after its log had stopped growing

- **Showed:** in the [same run](../runs/many-machines.md#half-an-hour-on-small-disks), voters grew by about 7 MiB a minute, to 253 MiB at most.
- **Cause:** there were two, and neither is a leak. The 64 MiB of log that a voter keeps is in memory too, and took 16 minutes to fill. And its entries lay in one ring buffer,
  with 112 bytes for each, which is more than a quiet cluster's commands have. That buffer doubled as it grew and never shrank, and a ring touches all of its capacity as it turns.
  So memory went on rising after the first trim, and a lagging peer, for which up to 1 GiB is kept, could have left it hundreds of MiB higher for good.
- **Fix:** entries take 56 bytes and lie in pages, which are freed with them. `memory_stays_within_the_size_that_is_counted_also_after_a_long_log` is the test.
- **Nothing else grows.** We counted each process's live allocations under `workloads/churn.toml`, with the retained log cut to 8 MiB. After 8 s the voters had 36 to 43 MiB, and
  after 2.6 million chunks in runs of 0.25 s they had 43 to 49, with over 500,000 records not yet retired. The filters of the tables follow those records,
  at under 2 bytes each, up to their caches' bounds. `scripts/memory-drift` prints a run's resident memory over time.

## A backlog still outlasted its faults at 20% loss, in one case of 6,000

- **Showed:** seed 72, case 4277, of `every_write_ends_after_any_mix_of_faults` at commit 417ee69. The oldest write was 2.016 s old, against a limit of 2 s.
- **Likely cause:** its ports took about a second to climb from under 1 MB/s. A limit is judged unused by what arrives, although a fifth of what is sent is lost.
- **Fix:** the path's own loss counts as use of a limit that is under 12.5 MB/s; `what_the_path_loses_counts_as_use_of_a_limit_that_is_far_down`. Doing so at any rate had cost 8% behind
  shallow buffers. All 6,000 cases of seeds 1 to 100 now pass. Other changes have moved every case's timing too, so that alone does not prove the cause.

## `retire` answered `not-found`, and deleted the run all the same

- **Showed:** seeds 977 and 2242 at commit 4a24882, as *survives* and *retired-only-if-asked*. Chunks that had been acknowledged were gone.
- **Cause:** the client sent its order again after a change of leader. One copy found the run empty and was answered. The run's first chunks were then
  committed, and the other copy retired them.
- **Fix:** the client first asks whether the run exists, which changes nothing, and sends the order only then;
  `not_found_is_the_answer_only_while_the_order_to_retire_has_not_been_sent`.

## A new client in a minority was refused after more than 2 s on a busy host

- **Showed:** the outside checks `lone_holder` and `every_voter_loses_its_log` at commit 4a24882, at a load average of 91: 2.11 and 2.02 s, with the process's start.
- **Cause:** a new client waited the same 1.7 s as one whose proof of a majority might be old, which left 0.3 s for a busy host to start it.
- **Fix:** it waits 1.4 s. The slowest of the 46 refusals in those two records took 2.37 s, so a host as busy as that can still make one late.

## A retry waited 10 s for a holder that confirmed its copy and then died

- **Showed:** by hand, on six real servers at commit 4a24882. Fill the disks of the three servers that do not hold a chunk, pause one holder for 2.5 s while
  the put is repeated, free the disks, kill that holder, and repeat the put again. With pauses of 0.3 to 2.5 s, it gave `unavailable` at its default timeout
  of 10 s in 10 runs of 12. With a longer timeout, two runs of six took 10.7 and 10.8 s, while new chunks were acknowledged at once. A build from before
  that commit took 0.3 s in six of six. Nothing was lost, but promise 2 says that a retry succeeds with a majority and any three healthy servers.
- **Cause:** the log protects a suspect that has claimed again against every claim for 10 s, and not only against those of the retry that it answered.
- **Fix:** a suspect's answer now binds only the round of the retry that it answered; `a_suspect_that_answered_one_retry_can_be_replaced_by_the_next_at_once`.

## A leader behind a slow link kept its seat, although nobody could use it

- **Showed:** seed 2369 at commit 4a24882, as *unavailable-has-cause*: four retirements timed out while only the leader's link was slow.
- **Cause:** the followers' answers waited in the queue of the leader's port. They came steadily, so it did not resign, and its heartbeats kept the others
  from standing. But its proof of a majority was over 700 ms old, so every voter told its clients that there was no leader, for more than 5 s.
- **Fix:** a leader that has been out of touch for 2 s resigns; `a_leader_whose_answers_all_come_late_steps_down`. Nothing keeps it from being elected again.

## A put replaced a healthy holder that it had never asked to verify its copy

- **Showed:** seed 2542 at commit 4a24882, as *holder-serves*. Two writers put the same chunk at 5% loss, and the second replaced server 8, which no fault had struck.
  The three holders of the new placement were then all wiped, and the chunk with them.
- **Cause:** the put began as a first attempt, for which server 8's answer that it had noted the commit was enough. Another holder's verdict then made it a retry.
  Server 8 was neither confirmed nor waited for any more, so it became a suspect.
- **Fix:** such a holder is asked to verify its copy; `a_holder_that_answered_a_first_attempt_is_asked_to_verify_when_it_becomes_a_retry`.

## `no-majority` while three of five voters were only slow

- **Showed:** seed 6453 at commit 4a24882, as *no-majority-has-cause*, for nine puts of one writer. Three voters' links ran at 2 Mb/s, behind 4 MiB of buffer, for 2.5 s.
- **Cause:** the proof of a majority that the voters gave grew steadily older, to 1.6 s. The writer's own passed 1.7 s about 12 ms before the fault ended.
  The probes did have priority over data, but so have offers, and writers repeated theirs at three times the rate of those links.
- **Fix:** [a window of questions for each server](../decisions/questions-per-server.md), and a silent server gets no new transfers until it has caught up with them;
  `repeated_offers_do_not_bury_the_proofs_of_a_slow_majority`, `offers_of_full_batches_do_not_bury_the_proofs_of_a_slow_majority`.

## Open: `no-majority` when dozens of writers share voters' links of 2 Mb/s

- **Showed:** the scenario of the entry above with more writers. At commit b6e2517, 11 runs of 20 with 32 writers, and none of 20 with 12. An earlier commit had 5 of 20 with 12.
- **Cause:** each writer bounds what it sends to a server, but the sum of 32 such bounds takes over a second at 2 Mb/s.
- **Not mended yet.** [The journal](../decisions/questions-per-server.md#what-remains) has what was tried.

## With large chunks, goodput fell above capacity, and some frames seemed to wait for most of the run

- **Showed:** shift.toml on multicast, at commits 7d73cd5 and ba79b50 ([the probes](../runs/performance.md#the-number)). On tmpfs, 841 chunks a second gave 2,838 MB/s,
  and 1,000 gave 2,269 with a p99 of 57 s. On disk, 174 gave 585 MB/s and 190 gave 473. In one run at 878, nothing was acknowledged for 3.5 s. The checker found no violation.
- **Cause:** a writer that was behind stored every frame of a retired run on three disks before the log refused it, and so never caught up. The report counted those
  frames as waiting until the end. Deep queues at the disks made it worse ([the whole story](../decisions/disks-at-their-peak.md)).
- **Fix:** the client remembers retired runs, and large writes have a window that follows the disks. `late_frames_of_a_retired_run_do_not_take_the_disks_from_the_next_run`.

## Near the disks' peak, faults cost frames although the other disks had room

- **Showed:** in the simulator, failure-at-peak.toml with `writers.skew=1` lost 584 frames at 86% of the disks' peak, and held writes for 4.5 s.
- **Cause:** a server reported the waits of the past and not its queue, and groups were chosen with no regard to disks. Some disks ran empty while others were behind.
- **Fix:** the report is a forecast, and it counts in the choice of a group. `faults_at_nine_tenths_of_the_disks_peak_lose_no_frame`.

## Six hundred servers on too few cores collapsed

- **Showed:** six-hundred.toml with `--no-faults` in the simulator, with `processors.cores=8` and `nodes_per_machine=0`. Goodput fell to nothing within 8 s, with 35,288
  violations. With real processes on 8 cores, the worst 2 s carried half of the mean.
- **Cause:** a batch of small chunks cost several times the messages of a lone chunk, and the writers' smallest windows together were over a second of work
  ([overload.md](../decisions/overload.md#when-processors-are-short)).
- **Fix:** a batch goes without asking for credit, and the window's minimum shrinks behind a standing queue. `a_backlog_makes_each_small_chunk_cheaper`.

## A loaded writer in a minority was refused after up to 2.3 s

- **Showed:** `scripts/promise-check --seed 8` at commit 3db0d0e, at a load average of about 65 on 32 cores. It broke promise 8 and no other.
  In `small_retiring_on_a_bad_network`, a cut-off writer's 4,096 open writes were refused between 1.92 and 2.10 s after the cut, 2,882 of them late.
  In `large_retiring_near_capacity`, refusals began after 1.7 s, but three writes waited 2.1 to 2.3 s.
- **Three causes, by reading and by unit tests.** The wait of 1.7 s left 0.3 s for a starved writer to notice and to answer all its calls. Any stall of 300 ms
  began a new wait of 800 ms. And a write that had waited for memory, or for a place among the 4,096 open calls, waited 400 ms more once it reached
  the core, as did each batch behind it. Only 64 chunks of 4 MB fit in that memory, so a backlog of them was refused at 160 a second, with no bound on the wait.
- **Fix:** [a writer's proof is fresher](../decisions/slow-is-not-dead.md#refusing-in-time-on-a-busy-host), so it refuses after 1.4 s; a stall no longer restarts the wait; and a call's earlier wait counts.
  `a_writer_knows_of_a_lost_majority_within_1400_ms`, `stalls_of_a_writer_do_not_restart_its_wait_for_a_majority`,
  `a_write_that_has_waited_for_its_turn_in_a_minority_is_refused_at_once`. Both scenarios then passed with the same seed, in one run at a load average of 59.

## A retry waited if its suspect died between its claim and its verdict

- **Showed:** by reading. It is what remains of the two entries above on retries that waited 10 s.
- **Cause:** the log kept that suspect against this round of the retry for 10 s, and the writer did not start a new round. Promise 2 names no such wait.
- **Fix:** when a suspect that the log has kept is silent, late or refusing, the writer ends the round's transfers and names its suspects afresh;
  `a_retry_replaces_a_suspect_that_died_between_its_claim_and_its_verdict`. Renewing the suspicion within the old transfers would have been wrong: a late verdict on the old
  claim would confirm a holder that the new claims were about to replace.

## A cluster that was full for 1.2 s took no write for 3.1 s

- **Showed:** in the first run of `a_full_cluster_refuses_early_but_a_moment_of_fullness_costs_no_frame`, which lost 46 of 320 frames.
- **Cause:** the news that there was room again travelled slowly. A voter looked at its disk twice a second, and only stopped saying that it was short of space, which the leader
  noticed a second later. Writers had been refused all that time by servers that were not on the voters' list, so they had backed off to their longest pause between probes.
- **Fix:** a voter that is short looks ten times a second and says when it has room, and a follower passes a server's room on at once. While the voters are full, a writer
  counts every server as listed, so it tries them all as soon as that ends.

## The allocator took huge pages away from chunk buffers

- **Showed:** in a profile, where pinning the pages of direct writes took 2.5% of all CPU, although a buffer of 4 MiB should be two pages.
- **Cause:** mimalloc's `no_thp`, which commit 6303947 chose to keep idle servers small, turns huge pages off for the whole process. `madvise` still succeeded.
- **Fix:** `main` allows them again where they are asked for; `the_program_may_have_huge_pages_wherever_its_parent_may`.

## A minority would not read from a holder that the majority had replaced

- **Showed:** 3 of 30,000 seeds, such as 200858 at commit 23c7720, as *holder-serves*.
- **Cause:** behind a one-way cut, a voter still applied the log, and learnt that its own server had been fenced and its copies rebuilt. A read kept only the
  newest placement that it heard of, whose holders were all out of reach, and ignored the server beside it that said it had the chunk.
- **Fix:** a read tries every placement that it hears of; `a_minority_reads_from_a_holder_that_the_majority_has_replaced`.

## Reads from overloaded holders were `unavailable`

- **Showed:** seeds 202483 and 210310 at commit 23c7720.
- **Cause:** the holders needed about 2 s for a reply. The reader closed each stream after 1.5 s, so it threw their work away and made them shake hands again.
- **Fix:** a holder that has accepted a new stream has 6 s, and a read that ends while it waits for one is `busy`;
  `a_holder_that_accepts_a_new_stream_may_take_seconds_to_reply`, `a_read_from_holders_that_accept_streams_but_are_slow_is_busy`.

## A leader with a hung disk kept the lead, and the log waited for its snapshot

- **Showed:** seed 204893 at commit 23c7720, as *writes-settle*. No write was settled for 26 s, until the disks were mended.
- **Cause:** two voters' disks hung, the leader's among them, and a third voter needed a snapshot. The leader handed over only if the log had committed past its own disk,
  and without that third voter nothing could commit.
- **Fix:** a voter that waits for a snapshot counts like one that is ahead; `a_leader_whose_disk_hangs_hands_over_when_the_majority_needs_a_snapshot`.

## `no-majority` from a majority that was electing leaders

- **Showed:** seeds 212699 and 205454 at commit 23c7720, as *no-majority-has-cause*.
- **First cause:** two voters had restarted behind the others, and every leader was killed before it could bring them up to date. They voted in each election, but told
  the other voters that they could not. A voter now says which logs it may vote for. Reads in that state then said `unavailable`, and now say `busy`;
  `a_majority_whose_leaders_all_die_at_once_is_busy_and_not_lost`.
- **Second cause:** a client that had started just before the cluster's first election did not ask for a proof when it heard of the leader, and then lost its voter;
  `a_new_node_asks_for_a_proof_as_soon_as_there_is_a_leader`.

## Under overload, a writer with 570 retries had none acknowledged for 11 s

- **Showed:** seed 210945 at commit 23c7720, as *majority-writes*, and 3 of 10 runs of its workload.
- **Cause:** a holder had 130 ms to verify its copy, although every server was taking longer than that to answer. So nearly every retry had suspects, and its second
  round went to the end of the writer's queue, behind the first rounds of all the others.
- **Fix:** the wait for a holder follows the measured round trip, and a second round goes first; `a_holder_is_not_given_up_within_a_few_of_the_usual_times_to_answer`,
  `a_chunk_that_is_sent_again_to_replace_a_suspect_goes_before_those_that_are_waiting`.

## Six seeds in which the simulator or the checker was wrong

The last two are at commit ac35ae5, and the others at 23c7720. In each, the logs show that the cluster kept its promises.

| Seed | Rule | What happened | Now |
|---|---|---|---|
| 205811 | *holder-serves* | Errors on a holder's disk stood in for a short power loss. Its copy was rebuilt and freed, and all three later holders were wiped. | The history names servers whose disks failed, and they count like drained ones. |
| 206767 | *synced-when-acked* | A draining holder was replaced while the put waited for another. That is excused, but the run was retired before any call had seen the new placement. | The simulator records the log's placement at that moment. |
| 212468 | *synced-when-acked* | An earlier put of the chunk had been refused, and its claim replaced a holder 70 s later. Only puts that were still open counted as a race. | A refused put counts as open for ever, as promise 3 says. |
| 208800 | *surplus-freed* | The audit ran while the load's last write was still under way. | The simulator waits for it. |
| 247722 | *known-answers* | Drains had moved two seats to servers that the draw then wiped as non-voters, and a full disk restarted a third voter. That needs an operator (promise 11). | Such seeds have one, and nothing may be lost. |
| 250534 | *known-answers* | A simulated server read its seat from the disk at each tick, and after one read error it emptied a voter's folder and joined anew. A real server remembers its seat. | The simulated one does too. |

## A store that was a quarter full refused a large chunk for ever

- **Showed:** seed 235633, as *writes-settle*: one write of 150 kB waited for 24 s, on disks of 1 MB.
- **Cause:** a third of each disk was the unfilled room of open segments. Only smaller chunks could use it, and compaction did not count it as lost.
  It needs a chunk larger than a segment, on a store that holds few such chunks.
- **Fix:** after such a refusal, compaction merges the open segments; `open_segments_are_packed_to_make_room_for_a_chunk_that_was_refused`.

## A write whose three keepers all hung waited for them

- **Showed:** seed 247155 at commit ac35ae5, as *majority-writes*. It waited 6 s, until the disks were mended, and would have waited 30 s.
- **Cause:** a keeper counted as late only if another of the same write was ahead of it.
- **Fix:** a keeper is also late if its disk takes 1.5 s more than four usual writes. Unless other writes are being decided, that draws on the allowance of hedges, so a
  stall of all disks makes few extra copies; `a_write_whose_three_keepers_all_hang_turns_to_others`.


## Small servers with a seat held no chunks, so a cluster was full at 38% of its space

- **Showed:** in `scripts/promise-check disks_fill_and_empty`, with twelve servers of 0.2 GB. One frame was told `busy` for the last 10 s, with 913 MB of copies stored.
  The checker accepts fullness only from half of the space on, which is 1,200 MB, and reported *writes-settle*. The scenario's rate follows the machine's speed, so a slower or faster machine passes.
- **Cause:** a voter's reserve of 192 MiB was all of its server's `disk_gb`, so five servers were full while empty. The other seven can hold about 1,000 MB.
- **Fix:** the reserve takes at most a quarter of `disk_gb`, plus as much as the voter's folder. That is safe now that the voter is held to `disk_gb`. On the file system it keeps its whole reserve.
  `a_small_store_beside_a_voter_still_holds_chunks_in_half_of_its_capacity` is the test, and the scenario is unchanged.

## While many servers are full, narrowing can leave one that has room unused

Mended later, as [bug 81](transport/bug-81-room-left-unused.md).

- **Showed:** in the same run, server 11 held 48 MB when the other six held 129 to 156 MB and were full. With only one server left that had room, no write could be placed.
- **Cause, from the placements and by reading:** the ports were busy, and a writer narrows only to a half whose three members are all usable. With five of twelve servers full, nearly all narrowed
  transfers went to two such halves, and server 11 was in neither. No promise covers the balance, but such a cluster is full sooner than it need be.
- **Not mended.** Commit `63b140c` lets a whole group with full members compete with the halves, and has a unit test. It was removed with the changes beside it, before the failing scenario had been run with it.

## A lost verdict cost 500 ms if a repair was waiting

- **Showed:** seed 18 of `first_light_repairs_little_at_one_percent_loss`, in which one write took 673 ms against a limit of 300.
- **Cause:** a fourth keeper asked for a piece after the write had settled. A settled write sends no data, so the repair stayed in its queue, and a transfer with repairs to send
  polls only to keep alive. One holder's verdict was lost at that moment.
- **Fix:** a settled write drops its repairs. That seed's longest wait is now 210 ms.

## Open: two figures of the three failures are worse than at commit fcad07b

- **Showed:** nack-burst.toml on the relay gives 156 to 165 MB/s against 169 to 173, and ports of unknown rate with 3% random loss gave 46 MB/s against 140 ([the figures](../runs/three-failures.md)).
- **Cause:** in the first, the hosts' jitter makes brief outages pass for overflow and stalls for standing queues, so half-idle ports cut their limits to about 60% of their links
  ([the trace](../decisions/congestion-control.md#why-nack-bursttoml-is-slower-on-the-relay-and-a-fix-that-we-did-not-keep)). How much of the gap that explains is not known. In the second, random loss on a busy port passes for overflow.
- **Not mended.** [One attempt](../decisions/congestion-control.md#measuring-the-ports-rate-did-not-help) at the second failed, which was mended later as [bug 78](transport/bug-78-random-loss-passes-for-overflow.md). One at the first restored the limits, but lowered goodput on a crowded host.

## A port that overestimated its capacity was flooded

- **Showed:** 3,741 overflow drops on seed 13 of `a_burst_at_204_receivers_draws_few_nacks`, with the controller of commit `f2fd5ab`. That commit is gone, but the rule at fault is not.
- **Cause:** a port of 12.5 MB/s with no configured rate had probed up to 19. It reported a load of 57% while its queue passed 20 ms, so its six writers did not count it as crowded, and all left it out within 8 ms.
- **Not mended.** Commit `63b140c` also waits for a shared port that has just answered, and passed that test on 40 seeds. It was never tested without the other commit, and was removed with it.
- **The present controller shows it too.** With 12 writers, 12 equal ports and no fault, 20 to 2,000 packets overflow within 2 s on 6 seeds of 40. In the one that was traced, a port of 12.5 MB/s had probed up to 60.
  Repairs were 1% of the bytes there, and every write ended. `a_port_that_overestimates_its_capacity_is_not_flooded` passes with [the clocked window](../decisions/clocked-window.md).
  Six writers do not show it, even on ports that have just lost half of their rate: `a_port_that_loses_half_of_its_rate_is_not_flooded`.

## Open: five reads were `unavailable` on a starved host

- **Showed:** `six-hundred.toml --no-faults` for 10 s on the relay, held to 8 cores that other work also used, at a load average of about 100. All 99,995 writes were
  acknowledged, with no `no-majority` and no election. Five reads ran out of time, and should have said `busy`.
- **Likely cause, not confirmed:** a reader takes a holder for slow only once it has accepted a stream. Here the handshakes themselves may have taken over the 1.5 s after
  which the reader opens another. The reader was starved too: it noticed its deadlines 0.3 s late.
- **Not mended yet.**

## A server that crashed under load verified its whole disk when it came back

- **Showed:** `larkspur-dense.toml` with seed 2 in the simulator, just before commit b8f0867: "not over after 120s: server:2 has not settled". The server had been
  away for 4.7 s, and was never fenced. That it had been the leader did not matter.
- **Cause:** retries had replaced three of its copies while it was away, and the log counted each as a lapse. So it verified and claimed all of its 12 GB
  at 100 MB/s. Four of the six other servers that lost power did the same, but they held half as much and finished in time.
- **Fix:** a replaced copy is no longer a lapse. The log remembers it until the server claims that it is absent; [the options](../decisions/retries.md) are in the journal.
  The tests are `a_replaced_copy_never_makes_a_restarted_server_claim_everything_again` and `a_replaced_copy_is_reported_absent_with_a_mark_that_covers_its_freeing`.
  Later commits reshuffled the seed, so the proof was made on b8f0867. It fails there in the same way, with lapses on all seven servers, and passes with only this fix added, with none.
  The workload and its limits are unchanged.

## After `recover`, a client went on calling a run retired

- **Showed:** by reading the code.
- **Cause:** clients remember the runs that they have found retired. A successor log may have forgotten a retirement, and then takes writes to that run. A client
  that had outlived the old log refused them without asking.
- **Fix:** it forgets those runs when it meets another log; `a_run_is_taken_for_retired_only_until_a_successor_replaces_the_log`.

## Messages changed, and their versions did not

- **Showed:** by reading the code. The runbook allows a rolling upgrade between releases whose packets have the same version.
- **Cause:** control packets had changed since commit fcad07b and still had its version. The voters' echo had changed since the streams' version was last raised. Old and new
  nodes would have misread each other.
- **Fix:** datagrams have version 4 and streams `chunkcast/3`, so such nodes refuse each other. No test notices an encoding that changes without its version.

## Through relays, readers shared one relay and their reads timed out

- **Showed:** on 48 virtual machines at commit 938ccb5. In three read-backs of 4 MB chunks by eight machines, reads ended as `unavailable` after 10 s although their holders were in reach:
  4, 286 and 112 violations. After a first fix, one read-back of twelve at commit 1c43595 still had 102, all that we looked at being reads refused as `busy`. No read gave wrong bytes.
- **Cause:** every client without a place used the first relay. The first fix drew one relay for each client, and readers could still draw the same one.
- **Fix:** each stream draws its own; `an_anonymous_client_spreads_its_streams_over_the_relays`. [The journal](../runs/overload-on-many-machines.md#every-reader-used-the-first-relay) has more.

## Under overload through relays, goodput sank and one server took 2.3 times the mean

- **Showed:** `scripts/machines overload` on 40 virtual machines, and before that in a run whose goodput was 84% of its probe's.
- **Cause and fix:** the voters' machines were crowded with chunks, and a queue in a writer's relay made servers look slow. See [the journal](../runs/overload-on-many-machines.md).
  The tests are `a_slow_log_spares_every_server_of_a_voters_machine_and_no_other` and `a_port_with_room_is_slow_only_for_a_transfer_that_it_would_delay`.

## Open: with 160 servers, goodput is under 90% in the first 2 s after an outage

- **Showed:** in five of [six runs on 40 virtual machines](../runs/scale.md#overload-and-an-outage-with-160-servers), at 52 to 87% of the load.
- **Cause:** in the two logs that we read, a leader was elected 0.5 and 0.7 s after the three frozen voters woke. A voter does not count the time that it slept, so it
  waits a whole election timeout of 250 to 400 ms anew. We do not know where the rest goes. The writers' windows then start from their minimum.
- **Not mended.**

## Open: a leader whose machine has no time to spare keeps its seat, and once stalled for a second

- **Showed:** in the third of those runs by unicast, which carried 80% of its probe's 130,000 chunks a second, and 68% after the outage. Nothing was acknowledged in one second, with no election. No promise was broken.
- **Cause:** the leader's machine was at its limit while the other voters' had room, and it sent about 650 bytes for each chunk. Before the stall, the thread that saves checkpoints had run at a third of its usual share for
  some seconds, and after it at twice. So we take it that the bound of a million unsaved records was reached, which stops the log from being applied. We have not confirmed that.
- **Not mended.**

## A writer went on refusing as `busy` for 8 s after the disks had room

- **Showed:** seed 7114 at commit 530ef90, the only failure in 10,000, as *majority-writes*.
- **Cause:** a voter names the full servers when a writer attaches, but sends changes only to writers that are using it. This writer opened a reserve stream to a voter
  that had just been cut off, and took its old list for news. No correction came until the writer next changed voters.
- **Fix:** only the voter in use is believed, and it repeats its list whenever it comes into use. `only_the_voter_in_use_is_believed_about_full_servers` tests that.

## failure-at-peak.toml loses frames on a real disk

- **Showed:** `scripts/overload failure-at-peak,multicast,disk,rate=73,writers.skew=1` at commit fefcfb5, in its only run. It lost 456 frames, never acknowledged 91 writes,
  and had waits of up to 7.6 s ([the run](../runs/overload.md#faults-near-the-disks-peak)). The checker found no violation.
- **Cause:** [slow spells of the device](storage/bug-failure-at-peak-on-disk.md), which fio alone meets too.

## No hang: `every_write_ends_after_any_mix_of_faults` failed once on case 263

- **Showed:** with a draft of the fix for [shallow buffers](transport/bug-ports-share-an-uplink-unequally.md), 11 writes were open 4 s after the last fault. The test allows 9.
- **Cause:** three servers, `fanout`, 20% loss and a backlog of 250 writes. The oldest open write was 0.7 s old, and the backlog was gone 0.1 s later.
- **Now:** 3,600 cases pass. On 602 cases with such loss and three or four servers, the backlog is gone after 1.4 s in the median and 3.4 s at worst, against 1.6 and 3.8 s before that fix.
  The margin is thin, so a change of timing may bring up such a case again. The test is unchanged.
