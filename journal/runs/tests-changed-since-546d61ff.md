# Tests that the fixes since 546d61ff changed

An independent review read the changes to existing tests, judges and promises from 546d61ff to 2cf2e3c9, inline test modules included, and the two edits of b1ba6794. It built and ran nothing.
No file in `workloads/` or `lab/check` changed. Two checks and one promise were weakened.

Both checks have been restored, but `spoil.py` has no case for D7's excuse. The promise has its sentence again, and what goes round the bucket is a known issue.

## Weakened

| Test or promise | What was lost | What restores it |
|---|---|---|
| D7, *majority-writes*, in `scripts/outside-check/judge.py` | `retired` now counts as an acknowledgement, since "only the log can say" it. But a client remembers a retired run, and then answers by itself. A quarter of a writer's IDs are in runs that may be retired. While it writes to one that is, a stall of all its other writes passes. | Count only `ok` again. Excuse a span of 4 s only if some puts were open in it, and all of those ended as `retired`. In `spoil.py`, add a stall of 5 s among `retired` answers, which must break D7. |
| Promise 14 | "All that a writer emits" became its datagrams and its requests to voters. Handshakes, 15 kb/s of heartbeats and what a read sends are now excepted. The code counts more than before and the new words are true, but the rest of the bug became a weaker promise. | Draw tokens for those too, and put the sentence back. Until then the bug is only narrowed: keep a row in the known issues with an expected failure, and name the exception in B13 of `promise-list.md`. `docs/internals/transfer.md` still has the old sentence. |
| `file-server-refuses-direct-reads`, through `scripts/harness/fileserver.py` | To accept the new refusal is right. But after a refusal the finished file had to be stored from the mount, and now its bytes come from a pipe. A `put` that refuses every file of such a mount would pass, and no other test has one. | After the refusal, end the viewer's mapping, and demand that `put movie` of the mount's path succeeds. List as a known issue that a finished file there is refused while it is mapped, or if the user neither owns it nor may write it. |

## Rightly changed

| Test or promise | Why |
|---|---|
| One placement a generation, in `scripts/promise_judge.py` | Promise 6 already said that generation 0 stands for none. Both answers must be unconfirmed, in a trial with a `recover`. Real generations start at 1. |
| `test_frames_outlast_os_exit`, an expected failure | Its frame cannot be stored in time. It took any words with status 0, and its heir demands `DROPPED 1` and status 120. A new test has a frame that is stored. |
| `test_a_live_pipe_that_breaks_off_keeps_its_whole_frames` and `live-follower-never-rereads-a-failed-block` | Storing a pipe as it comes now needs `--live`. Their assertions are unchanged, and a new test covers the default. |
| Two tests of made-up bytes in a recovery | `Conflict` became `Superseded`, which also takes the copy's mark. They still demand that readers get the true bytes. |
| `with_a_run_retired_in_a_false_log` | A cut-off server can no longer declare running ones lost, so they are stopped meanwhile. The assertions stand, and `no_other_server_follows_the_log_of_a_revoked_admin` still has them running. |
| `damaged-voters-are-never-replaced-if-all-are --passing` | It put an old seat's file into a folder that had been replaced, which is a second fault. The plain case is unchanged. |
| `two-histories-elect-nobody` | It no longer reads chunks of which it has itself deleted all three copies. |
| The simulator's streams, which now report part of a long message | The real ones do. No limit changed. |
| Promise 9 | The window is the same. It is now called an open bug, and not impossible to close. |
| Promise 20, on unmarked copies | Any loss ever declared now withholds them, since a failed write's bytes were adopted otherwise. They are kept, and an admin can adopt them. |
| B8, B10, B14 and D8 in `promise-list.md` | They now name the waits and receipts that the last review found missing. What breaks them is unchanged. |

## As strict, or stricter

| Test | Change |
|---|---|
| `a_slow_leader_gives_way_although_its_followers_stall_again_and_again` | The open bug no longer showed on 8 seeds. The 48 include those, with the same limits, and a fix must pass them all. Its journal page still says that two of eight fail. |
| `a_chunk_that_returns_to_an_archived_run_is_not_evicted` | One more chunk ensures that there is a run to archive. It is written before the archiving, so only the returning chunks can cause the refusal. Every assertion stands. |
| The drawn seeds in `lab/sim/src/draw.rs`, the stamp after new keys, and `retired_total` | They are restored as the last review advised. The same faults are drawn. |
| Expected failures in Rust, Python and `scripts/repro` that lost their marks, and two ignored searches of old disks | They must now pass. |
| `recover-forgets-unlisted-servers` and `trusted-old-disks-deny-a-chunk` | Their steps moved to shared files, with the same verdicts. What is left of each bug has a new expected failure. |
| `keeps_or_names_every_order`, and an eviction under replaced keys | Orders that only had to be named must now hold, except quotas. |
| Two successors that declare each other lost, a chunk that returns after an eviction, and a resumed voter | They check more. |
| The testbed's benchmark | It reports a server that crashed before settling starts it again. |
| `a_shared_segment_stays_while_one_copy_in_it_is_not_retired` | Its disk punches no holes, as before. Two other tests have a live copy beside holes. |
| The voter's tests of copysets and of liveness | The setting is on from the founding, and servers show their admission. The assertions are unchanged. |
| `TooManyClients` in the simulator and the testbed, the model of series, and the fetcher's and the client's rigs | They follow new interfaces. Users see that error as `busy` too. |
| The other promises | Those on `os._exit`, overloaded readers, returning chunks, rival successors, revocation and overhearing are stronger. D48 to D126 are new. |
