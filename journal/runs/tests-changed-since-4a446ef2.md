# Tests that the fixes since 4a446ef2 changed

An independent review read the changes to existing tests, judges and promises from 4a446ef2 to b07afaa4, inline test modules included. It built and ran nothing.
No seed and no file in `workloads/` changed. Seven checks were weakened.

All seven have been restored as it advised.

## Weakened

| Test | What was lost | What restores it |
|---|---|---|
| The simulator's drawn seeds, `lab/sim/src/draw.rs` | Any wipe or rollback turns `copysets` on, so no drawn seed loses a disk under the default. Only two empty voters, or one of three, need `resume`. | Turn it on only where wipes can empty that many voters. Leave it off for rollbacks and other wipes. |
| `power_cuts_with_two_bad_disks_need_no_operator_and_keep_every_promise` | All mixes run with `copysets`, although the default must also get through those with old disks. | Run the same seeds with it off too, for the mixes `[0, 1]` and `[0, 2]`, and for `[1, 1]` with five voters. |
| `a_leader_that_wakes_beside_two_wiped_voters_and_a_restarted_one_needs_no_operator` | The `kill` cases got `copysets` too. Promise 11 still says that a restart with no reboot needs nobody. | Set it only for `power_loss`. |
| `after_new_keys_status_waits_for_every_holder_and_its_stamp_is_void_with_the_next_keys` | The read that showed the stamp to be void rightly went, but nothing checks that now. | After the last new keys, start five servers, and assert that `receipts` names `server:5` again and is not `demanded`. |
| `voters_that_return_to_a_resumed_leader_of_the_same_term_deny_no_chunk_and_close_the_log` | Closing the log is right. But the last check, that every voter has the 30 later chunks, went with no replacement. | After the 5 s, assert that no voter denies any of chunks 0 to 29, and that the leader locates each. |
| `test_a_retired_series_leaves_memory_and_the_spool_to_the_next` | It is stricter about the messages, which must all be stored. But `retired_total` went from an exact count to a lower bound. | Assert equality again, and count each message once. |
| The checker's excuse for a roll call, `lab/check/src/outages.rs` | It rightly lasts until every server is heard. But `known_bad.rs` bounds only the old rule, so the default's excuse has no test. | Add cases with `awaits_every_server`: one silent server, fenced or not, excuses a refusal at 42.9 s and not at 43.1 s. Nothing is excused if it had answered, a majority stayed up, or voters were only killed. |

## Rightly changed

| Test or promise | Why |
|---|---|
| The other tests that now set `copysets`: the voter's, three in the simulator, `power_cut_with`, the saved second `init`, `drained-while-off` and three outside scenarios | They need the shortcuts, which are now a setting. Their assertions are unchanged, and new tests cover the default's wait. |
| `voters_that_have_commits_of_which_no_server_knows_deny_no_later_chunk_and_close_the_log` | A log that went back must deny nothing, so it closes. |
| Reads of a copy with no receipt, in the client's tests and `every_holder_alone_serves_its_copies_after_healing_and_new_seats` | A reader may no longer take one server's unproved word. |
| Adoption of unmarked copies | Doubtful copies are now withheld. The old rules for seals and quotas keep their tests for older successors, and `doubts.rs` has the new. |
| The store's two tests of a missing journal | Intact copies must come back, and each is now read. |
| The model of series | Packs are no longer sent ahead. The other assertions stand, and seals, quotas and lapsed keys were added. |
| A group after `recover` | It deals everything again and marks the repeats, so that it skips nothing. |
| The spool's test of retired messages | They are now sent, and not dropped. |
| Tests of gathered datagrams and of the C heap, both removed | Their code went, with unencrypted sending and with libzmq. |
| The promises | The longer waits, the receipt in a minority and the order of evicted chunks after `recover` follow from the fixes. Those on acknowledgements, encryption, archives and kept copies are stronger. B10 and D8 in `promise-list.md` do not mention the new waits yet. |

## As strict, or stricter

| Test | Change |
|---|---|
| Three expected failures: a restored log, a rival's copy and made-up bytes | They must now pass. |
| Overheard datagrams, the C library's signals, alerts, and `tier` on an upgraded cluster | They check more. |
| An archive's synced folders, and a withheld image | They moved to other files. |
| The other tests of the spool, the feed, followers, claims, `tier`, limited keys and revoked admins; a message of `series put`; `check-product`; the simulator's count of commits | They follow new names, words and interfaces. |
