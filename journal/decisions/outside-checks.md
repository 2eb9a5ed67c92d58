# Checking the promises from outside

**Problem.** The checker, the loads and the system were written together, and share blind spots. Loads keep one client for a whole
run, and never act on what `status` or `drain` tells them. Users start a new client for each command, and do.

**Choice.** More rules in the checker would not have changed who makes the calls. So `scripts/black-box` uses only the command
line, and has a small judge of its own. Three of the four bugs that were then found in the system needed it; see
[bugs-found.md](../bugs/bugs-found.md). No run of the real system gave a wrong answer or lost a chunk.

## Two judges are left

`scripts/black-box` and `scripts/promise-check` ran in no stage, and 1,800 lines went with them. Each of their rules was first looked up in the two that stay.

| Their rule | `lab/check` | The outside check |
|---|---|---|
| An acknowledged chunk is read back, and a record names it | *survives*, *holders-hold* | *read-back*, *on-the-named-disks* |
| Three distinct, living holders | *three-holders*, *holders-live*, *retry-holders-live* | *three-holders*, the three rules on living holders |
| One content, only written bytes, a conflict has a winner | *one-content*, *only-written-bytes*, *conflict-has-winner* | *one-content*, *only-written-bytes*, *conflict-needs-other-bytes* |
| A known chunk stays found | *stays-found* | *stays-found* |
| One placement a generation, and no going back | *one-placement*, *generations-advance* | the same names |
| A minority takes no write, denies nothing, and refuses in 2 s | *minority-decides-nothing*, *minority-refuses* | the four rules that begin with *minority* |
| A holder in reach serves, and each refusal has a cause | *holder-serves*, *unavailable-has-cause*, *no-majority-has-cause* | *holder-serves-acknowledged*, *majority-is-not-refused*, *read-is-answered* |
| A majority writes, and a writer that gets nowhere is told | *majority-writes*, *writes-settle* | *majority-writes*, *ends-in-time* |
| Only the documented answers | *known-answers* | *known-answer* |
| Nothing leaks, of a retired run either | *surplus-freed*, *retired-freed* | |
| Retired only if asked, and for ever | *retired-only-if-asked*, *stays-retired* | the same names |
| A writer keeps to its rate | *rate-bound* | *rate-bound* |
| Followers see each chunk once, in one order | | the rules that begin with *follow* |
| A key allows only its role | | the scenario `keys` |

Three things had no counterpart, and were moved:

- A follower's order agrees with real time. That is now *follow-in-real-order*, with a lie that it must catch.
- Clusters of three and five servers lose each disk in turn. Those are the scenarios `three-servers` and `five-servers`.
- A fenced server returns to a full disk. That is `scripts/repro/storage/full-disk-keeps-freed-copies`.

The rule that a failed command prints nothing has `an_id_keeps_its_first_bytes_and_a_failed_get_writes_nothing`.
`promise-check` measured the machine's capacity and drew its loads from that. Its schedules are gone; `overload` and `starved` use fixed loads.

## Every run of `chaos.toml` on the relay

Each offers 12,000 frames. Apart from the checker, a script with no excuses compared the records with the disks: for the runs on
the shared machine, every acknowledged chunk was read back and had three good copies.

| Code | Machine | Seeds | Violations | Writes unsettled | Frames over 2 s late |
|---|---|---|---|---|---|
| 4c15de6 | shared, three at once | 1 to 5 | 0, 0, 0, 0, **53** (`surplus-freed`; fixed) | 0 | 1,130 to 3,301 |
| with the tuned rate control | shared, two at once | 1, 2 | 0 | 0 | 358, 337 |
| 21028f8 | shared, load average over 300 on 32 cores | 1 to 5 | **2, 4, 0, 127, 75** | **961 to 3,073** | 4,899 to 7,644 |
| 21028f8, the same binary | 8 cores for each seed | 1 to 5 | 0 | 0 | 254 to 328 |
| 308859b | 8 cores for each seed | 1 to 5 | 0 | 0 | 244 to 344 |

The third row's violations are all `majority-writes` and `unavailable-has-cause`: waits of 4 to 14 s. Changes to rate control had
just landed, so it could have been a regression. The fourth row says that it was the host: there, a killed server took up to 3 s
to start, and leaders changed every few seconds with no fault. We did not separate the processor's share from the disk's.

## Every run of `scripts/black-box`

| Code | Machine | Passed | Failed |
|---|---|---|---|
| 4c15de6 | shared | 10 | `voters_die_for_good`, `add_and_drain`: two bugs |
| before the fix of the full disk | shared | | `full_disk_after_a_fence`, written to fail there |
| with those three fixes | shared | 8 | |
| 21028f8 | shared, beside the third row above | 15 | 3, each by one put that timed out, in three separate clusters within the same 13 s |
| 308859b | 8 cores, two at once | 13, and 3 whose results were not kept | 2: `status` hid a dead seat |
| with that fix | shared | 12: those two four times each, and four others | |
| 4a24882 | shared, load average up to 98 | 19 | `lone_holder`, `every_voter_loses_its_log`: a new client was refused after over 2 s |
| 807bdd1 | shared | 2, and then it was stopped for newer code | |
| 3db0d0e | shared, load average about 66 | All 21; the slowest refusal took 1.49 s | |

`add_and_drain` was itself wrong once. It wanted a drained server's disk to be empty, which nothing promises. It now wipes one
drained server and puts the other back, and makes the same demand after that.

## Changed tests, checked by someone who did not change them

| Change | Needed? | As strict? |
|---|---|---|
| Repeated kills of voters are not drawn with two lost disks (seed 5551) | Yes. Two wiped voters and a third killed 50 ms later never recover in the simulator: the price that [consensus.md](../../docs/internals/consensus.md) states. With a pause instead, every promise held. | Yes, for what is promised. Those seeds get pauses, and kills are still drawn with one lost disk. |
| Drains replaced only faults long enough for a fence (seed 9097) | No. The checker did not know of drains, and the draw was narrowed to suit it. | **No.** It dropped 14 of the 24 pairs of length and `repair_after`, and with them most drains that are called off midway. **Restored:** all are drawn, and the history names the drained server, which alone is excused for freeing its copies. |
| The hung voter's fault repeats | Yes. A `slow_disk` hangs only seven times in ten, so the test hung on one draw. | Yes. The assertion and its time are the same, and the hang can only begin later. |
| The relay's meter keeps datagrams and streams apart (36cb3fe) | Yes. One window put late datagrams at a ping's time. | Nearly. Datagrams, which carry all data, are counted in full however late; `a_real_burst_shows_in_full_however_late_it_is_counted`. A late one can miss the writer's stream bytes that have left the window meanwhile: pings and requests. In the simulator nothing is late. |
| `add_and_drain` wipes one drained server and puts the other back | Yes. [The promises](../../docs/reference/promises.md) say that a drained server keeps its copies. | Yes, for what is promised. No record may name a drained server, and the disks must still match the records exactly. It now also shows that a server put back frees its surplus. That a drain frees no space is a limit of the system. |

The runs on separate machines are in [docs/internals/many-machines.md](../../docs/internals/many-machines.md).

## Two excuses of the checker that were too wide

Someone who wrote neither reviewed the checker's new excuses for a rolled-back holder and a drained one. Both were needed, and both also let off a holder
that was cut off throughout, which no release could have reached. Each now needs the fault to have ended, a later placement without the holder, and a
moment with the majority in between: `a_holder_that_no_release_could_reach_is_not_excused`. The same reviewer accepted that the switch model drains a queue at the link's present speed.
With the narrower excuses, 10,000 seeds pass, and so does `overlapping-faults.toml` with seeds 108, 113 and 114.

## The second round's changes to fault tests

A reviewer who had not made them read every change since fcad07b to the tests, the workloads, the checker, the simulator's draws and the audits.
The verdicts come from the diffs, except where a run is named.

**Weaker than before.**

| Change | Verdict |
|---|---|
| `freed_space_comes_back_and_the_journal_stays_short` frees three quarters of the chunks, not half, against the same limit (d7f0364) | **Weaker, and restored later.** The store failed the old test. With every other chunk freed, its files grew from 25.2 to 25.7 MB, and writing as much again took them to 1.25 times their first size, where the old limit allowed 1.17. A segment just under half dead was compacted only when space was short, and the files that compaction emptied were kept. A store without `disk_gb` now compacts until at most a fifth is dead, and keeps only the free files that a retirement left. The test frees every other chunk again, against the original limit, and asserts the 1.17 too. |
| Learners no longer count as seats (a16a660) | Needed, but too wide: an absent learner still counted as an absent voter. **Narrowed**; `an_absent_learner_and_one_absent_voter_of_four_leave_a_majority`. |
| *holder-serves* excuses a holder that a retry replaced (fbecfb4) | Needed, but a put of other bytes counted as a retry. **Narrowed**; `only_a_retry_of_the_same_bytes_may_have_replaced_a_holder`. Seeds 2,000 to 3,499 pass with both narrower excuses. |
| *synced-when-acked* allows an acknowledgement that a put at the same time overtook (d48364a, c2be9a3) | Needed, as no answer can be kept from being overtaken, but a put of other bytes counted too. **Narrowed**; `a_race_with_other_bytes_does_not_excuse_an_unsynced_holder`. It is still a little wide: the replacement may be one that a later fault caused. |
| `a_second_init_deletes_nothing_and_denies_no_chunk` stops the other servers (cf48701) | Needed, as `init` now refuses while they answer, but it lost the servers that meet the new founding without a restart. **Restored** as a second test, which pauses them, and passes. |
| `last-copies.toml` ran for 40 s, not 50 (42a545b) | No reason was given. **Restored**, and no frame is lost in the simulator. Its longer warm-up stays, since lost frames and violations count from the start. The figures in [healing-under-load.md](healing-under-load.md) are from the shorter runs. |
| 45% of the seeds have a theme (70ec85d) | Wider, but thinner: it takes 18,200 seeds to get 10,000 of the old kind. The tenth with filling disks retire everything before the audit, so they check no healing. The twentieth that lose two disks get an operator whenever there is no leader, needed or not. |
| The test without a window of writes, replaced twice (de0ad01, df3188e) | It shows less. It once wanted a stall of 4 s, and now wants a backlog that never clears, under a heavier load. No demand on the real system was loosened, and that must now clear the heavier load too. The old protocol still collapses in the simulator, but only for 3 s (50ea9b4). |

**As strict, or stricter.**

| Change | Verdict |
|---|---|
| Every refusal needs a named cause (4fe764e) | Stricter. Full disks excuse a silence only where `disk_gb` is set, but there from half of the space on, which is generous. |
| Retired chunks are not read back or audited as live ones (de72d46) | Sound. Three new rules judge them. |
| *holder-serves* excuses a drain from its start (fbecfb4) | Sound: a draining server now frees each copy once it has moved. The same commit makes `destroyed` stricter. |
| *synced-when-acked* allows a generation that nobody saw (d393a4a) | Sound. It still needs a fault at that holder. |
| A drain's fault lasts until it is really called off (a16a660) | Sound, and a little wide: any partition at that moment will do, whether or not it cut the admin off. |
| The ending restarts a server whose disk hung for 59 s, and stated space leaves out 384 KiB a disk (a16a660) | Sound. The first is a limit that the promises state, and neither case was drawn before. |
| The ending lets damaged copies stay if some chunk has no copy left (fbecfb4) | Sound. Only the new draw that destroys three disks should reach it. |
| The audits wait for copies in progress and for replaced copies (b14f163, fbecfb4, b995e66) | Sound. The waits are longer but bounded, no promise sets a time for freeing, and a copy that its server has forgotten is not waited for. |
| Simulated processors, later with time slices (37d2dee, df3188e) | Harder than before, when work was free. Slices made it easier again after a run had broken promises, but real kernels do preempt. |
| Fast writers start calls in rounds of 500 µs (9ab9010) | As strict: waits count from when a write was due. Rounds may help chunks to share transfers, so small-chunk figures from before and after are not comparable. |
| The network tests run on many seeds (bb4ad51) | Stricter. No limit changed, and seed 1 has the old cases. With four cores or fewer only that seed runs. |
| Small transfers are checked when handed over, and `receiver.rs` polls before it counts (fad6246) | As strict for every copy that is kept. The bytes of a small spare that is released are no longer compared. |
| The unit tests of the attachment, claims, reads and the search for holders (12f8e64, ab3b3be) | As strict, with the same limits of 100 and 500 ms. Two went with their mechanisms: staying with a silent voter while no other has a leader, and ignoring a leader that returns for a moment. |
| A destroyed page must now cost no copy (d7f0364); retiring is held against a model (b4ddd32) | Stricter. |
| The model of old disks records only the entry that a leader commits (6a26478) | As strict: a log that has that entry has all before it. The test for the bug that it found is ignored by default, for its half minute. |
| The store's upgrade test copies its folder without a child process (9ecfca8) | As strict. |
| Tests of hole punching, frozen tables and the 64 MiB limit on files are gone | So are those features. |

`scripts/black-box` did not change, nor did any workload that existed at fcad07b.

## The last changes of the second round

Another reviewer, who had made none of them, read every change to a test or harness from 4259277 to 3db0d0e. No rule of the checker, draw or
existing workload changed. `soak.toml` and the other new tests only add demands.

| Change | Verdict |
|---|---|
| The simulator's operator leaves only when a `Locate` is answered (b1f06ea) | Needed, and as strict for what is promised. It still waits 10 s, acts only with no leader, and exists only in the theme that needs one. It now also rescues a cluster whose leaders come and go without answering, so that theme cannot show such a bug. |
| The test with and without the window offers 1,400 writes a second, not 1,200 (ef1a13e) | At least as strict on the system, which must clear a larger backlog under the same assertions. **Weaker as evidence:** the load was raised, for the second time, until the undefended system failed again. |
| The flaw `no-write-window` also stops the pacing of repeated offers (99314f6) | No demand on the system changed. The flaw now acts in six places, so the test shows that the defences are needed together, and not that the window is. |
| `promise-check` excuses a stall while live copies take over half of the room | Needed, but **wider than the promise**: it asks for no sign that any server was full. In the seven histories that `bench` made with seed 7, it applied only in `disks_fill_and_empty`, for 8 of 33 s, and excused seven overlapping stalls there. |
| It does not read back chunks whose three disks were destroyed | As strict. The judge makes no demand on those chunks after their loss, and `read-back` now reaches all the others. |
| It counts a voter as away if it restarted within 3 s of an outage of two others | Needed for the window of promise 11, and a little wide, as a voter usually rejoins much sooner. The same seven histories pass without it. |

The same reviewer read two changes to the system for safety.

| Change | Verdict |
|---|---|
| The second survey starts after 200 ms (f851507) | Safe. Each floor still needs a cover, and standing sooner skips no check of a vote. One old disk depends on no timer. With two, a third voter may now be silent for 0.8 s, not 1.6 s, which is still above the documented 600 ms. |
| A suspect that claims again is not displaced for 10 s (4a24882) | Safe for data, as it only withholds a replacement, but **it broke promise 2's progress**; see [bugs-found.md](../bugs/bugs-found.md). 3db0d0e mends the case that was reproduced: twelve runs then took at most 0.6 s. The old race remains beyond 16,384 such suspects, or for a claim that is over 10 s late. It adds a field to the ledger under the same format number, so tables written since fcad07b and before this change no longer open. Those of fcad07b are still upgraded. |

## The third round

A reviewer who had made none of them read every change since 23c7720 to an existing test, the checker, the simulator, the load generator, the report and the search.
The verdicts come from the diffs, except where a run is named. No workload that existed at 23c7720 changed, and no limit of an existing network or simulator test did.

**Weaker than before.**

| Change | Verdict |
|---|---|
| *synced-when-acked* takes a refused put as open for ever (6e39d3f) | The alarm was false, as promise 3 lets such a put take effect later. But nearly every retry follows a refusal, so any later replacement of the holder excused a retry that was acknowledged without its copy. **Narrowed** to a replacement that the log had made by then; `a_refused_put_does_not_excuse_an_unsynced_holder_that_was_replaced_only_later`. |
| Seeds that wipe three servers have an operator (c86e42a) | Needed by promise 11 if two of them had seats, but the operator also rescued all the other such seeds. **Narrowed:** in every theme it now acts only after two servers have lost their disks while they had seats. |
| `a_full_cluster_says_so…` gave each put 300 s, not 3 s (e77bd39) | It showed that the refusal comes before the timeout, but no longer that it comes soon. **Restored**, with one more put for the new demand. |
| The search's test allowed 14 probes, not 9 (b995b1c) | The accuracy that it demands is the same, and the new cases mislead the search on purpose. **Tightened** to 9 when a failure shows the true capacity, and 12 otherwise, which is the most that it takes. So a misled search does need more probes than plain bisection did. |
| `scripts/machines` judges a backlog only while every writers' machine has one (7c96110) | That leaves out the backlog's tail, where goodput is lowest. **The earlier figure is printed again** beside it. |

**As strict, or needed.**

| Change | Verdict |
|---|---|
| A holder whose disk failed may have been replaced, and the log's placement is recorded with a missing copy (6e39d3f) | Sound. Each still needs both a later placement without that holder and a fault at it. |
| The audit waits for the load's last writes (6e39d3f) | Sound, and a write that never ends is now a complaint. |
| A simulated server remembers its seat (f749f4b) | Sound. `SeatHost` keeps its seat across a failed read in the same way. |
| The hand-over from a hung leader is tested in the simulator (611d26f) | Stricter. With the fix taken out, the new test fails, though on only some of its ten seeds (first on seed 8). The old one passed without the fix. |
| `freed_space_comes_back…` (7cbbbd9) | It has the workload and limit of fcad07b again, and two more demands. |
| The two tests of the voter's quota (e748b92) | The margin moved from the voter to the store, and their figures moved with it. The voter's test gained a step for its hysteresis. Both tests were as new as the quota. |
| A frame that is refused as `retired` stops waiting (d88c5f4) | It is still lost, so no verdict on lost frames changes. The percentiles of runs with such frames are lower than before, and cannot be compared with older ones. |
| A probe of the search stops at its first lost frame (b995b1c) | As strict. It stops only for a frame that the report counts as lost, so such a probe cannot hold. Its other figures are those of a shorter run. |
| Payloads come from a cipher's key stream, and the read-back keeps more reads open (896afb9, 5caa5df) | As strict. The bytes are still new and incompressible. |
| The load's operator retries the retirement of an empty run (f70b7fa) | Stricter: more retirements race with late writes. |
| Two unit tests expect `Absent` and `Freed`, and two allow for deferred small claims (834ac93, b4082a2) | They follow the changed protocol, with no looser limit beyond the intended millisecond. |
| The judge of `promise-check` (eceb1ba, 7847aa7) | Stricter: three voters must be away at the same moment, a full cluster must say so, and a minority's 2 s also run from the cut. Its one new excuse, for a writer that was itself frozen, has since been removed. |
| The simulator lowers two costs and models more threads (b8f0867) | The two costs follow a fit to the rewritten code. **The evidence is partial:** three costs that the fit found higher than the model were left alone, as were two that it found lower; the second thread's 0.7 was not measured; and no whole simulated run was compared with a real one afterwards. So `fast_links.rs` and `larkspur-dense.toml` are a model's results. The overload tests did not need the change: all six pass with the old costs and one thread, and with the new model, and in both their undefended runs still collapse. |

With the narrower excuse and operator, seeds 0 to 599 passed before commit 834ac93 was merged, and seeds 600 to 1,799 at commit d5dbbaa.

The same reviewer read the riskiest changes to the system.

| Change | Verdict |
|---|---|
| Clients remember retired runs (d88c5f4) | **A wrong answer after `recover`, now mended;** see [bugs-found.md](../bugs/bugs-found.md). |
| The voters' echo carries a floor (66c11f6) | Safe. It decides only between `busy` and `no-majority`, and no vote or read rests on it. **But its encoding changed under the same version**, which is mended too. |
| Writing ahead | Safe. The bytes that are hashed are frozen and are the ones written, and the last block, the sync and the journal all follow the digest's match. A dropped reservation leaves no gap. The locks are taken in one order. |
| `PrefixBuffer`, streaming copies and gathered sends | No unsoundness found by reading. They were not run under Miri. |
| Receiving on two threads | The reader's lock is never asked for under the core's, and the loop cannot sleep over a late delivery. |
| Sending lanes | Only the event loop gives out counts, a range at a time, so no nonce repeats. A packet that falls behind the replay window counts as lost. |
| Freeing files gradually | Safe. The name's removal is synced before the file shrinks, a file with another link is spared, and a read that meets a shrunken segment looks at the index again. |
| Deferred claims, and the log in pages | Safe. The first changes only when a batch is proposed, and the second is tested against a plain queue. |
| Claims of absence (834ac93) | Safe. The rule treats them as damage wherever a place could be given, and the mark that they carry follows the journal's sync. |

## The tightened tests, and the new overload experiment

A reviewer who had made none of these changes read them, and ran nothing. The experiment is compared with that of commit 23c7720, which `scripts/rates` summed up.

| Change | Verdict |
|---|---|
| A refused put excuses a missing copy only if the log had replaced the holder by then (73813a3) | It is stricter, as it only adds a condition to an excuse. The new test has the case that was let off. |
| The operator comes only after two voters have lost their disks (3260860) | It is stricter, and still a little wide. A learner counts as a voter, and the two losses may lie so far apart that the first had healed. |
| The limits of two tests are restored (2801b5e) | Both are stricter than just before. The full cluster's test has all its demands of 23c7720 again, but the patient put may take 60 s, so nothing here holds it to the intended 2 s. The search is still **looser than at 23c7720** when a failure misleads it, with 12 probes instead of 9. |
| Goodput is also reported while the writers together are behind (7cc837f) | It is as strict as before 7c96110, with the same formula, and [scale.md](../runs/scale.md) gives both figures. It is usually the lower one, but not always: one run has a mean of 95% against 94%. |
| `scripts/machines` and `overload-in-stages.toml` replace `scripts/rates` | They are stricter in most ways. Each fabric runs three times, the load follows the whole of the probe's rate, every stage is reported, and every run is read back. They are **slightly lighter** in total, with 110 s of capacity offered against 113.5 s, which scale.md does not say. The probe's own chunks are neither checked nor read back, and its "every chunk" does not mention that. |
| The writers' machines have 4 cores, not 2 | This is **easier for the writers**, so the runs no longer show that writers with 2 cores cope. It is no easier for the servers, whose load is a multiple of the measured capacity, and the requirement names no number of cores. scale.md gives both sizes, but does not say that the gain in capacity cannot be divided between the cores and the code. |
| One set of writers runs all stages | This meets the requirement, and each writer must now clear its own backlog under new load. It is **weaker in one way:** several sets used to write at once, each with its own windows, and now only 16 writers ever compete. **scale.md does not say so;** only [the journal](../runs/overload-on-many-machines.md#two-faults-of-the-experiment) tells of the change. |
| Each writers' machine checks only its own history | It is as strict for this workload, in which no two machines write the same ID. The rules that apply judge one ID or one writer, and a part of the history gives less evidence for the excuse of overload. It would not do for shared IDs or an audit. scale.md says that the checks were separate and that the disks were not audited. |

scale.md now says each of these things.
