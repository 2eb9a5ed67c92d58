# Breaking doubtful runs

Somebody who wrote none of [the rules of doubt](../decisions/doubtful-runs.md) read them, and attacked them where the simulator draws nothing: series, archives, files, limited keys, `--run-depth`, overflows and repeated recoveries.

## Finds

Each test failed before its fix, except where its row says so.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| After `--adopt`, a frame of an archived series was `not-found`, although it had been read from the archive just before | The empty chunk that fills a gap hid the archived pack | No gap is filled in an archived run | `adopt-hides-what-the-archive-has` |
| After `--adopt`, `ls` and `get -r` left out chunks that `get` read from the archive | Listings read only the archives of evicted runs | They also read those of short runs. Without the archive they warn and give the rest, which could otherwise never be listed | the same, and `an_archived_run_that_has_lost_a_chunk_is_read_but_not_listed_as_whole` |
| Disks went back unnoticed, and the frames behind a lost pack were `not-found` | Only a decision filled gaps, and nothing was doubtful | `recover` fills every gap that is free, and names it | `old-disks-hide-later-frames` |
| A sealed series lost the frames behind a lost pack, and its doubt ended with no decision | The filler of an old writer's gap counted as the chunk that the seal lacked | A filler raises the seal's count | `an_empty_chunk_does_not_count_as_one_that_a_sealed_run_has_lost` |
| No disk was lost, but `--adopt` freed the unmarked copies of chunks that a seal had counted | No unmarked copy counted in a sealed run | They count if the run lacks as many chunks as it has such IDs | `a_sealed_run_gets_its_unmarked_chunks_back_only_if_its_count_leaves_no_choice`. The failure was seen only on real processes behind a one-way cut, which depends on timing |
| A doubtful root took other bytes after a second recovery | A successor that kept the table found its roots only by their records | It keeps the roots that have none | `a_root_that_has_no_record_stays_doubtful_in_the_next_log` |
| With `--run-depth 2`, the chunks of a sealed `beam/` were `not-found` | An inherited decision gave up a later loss, and the seal's root had no inner folders | An order's run is doubtful with all roots within it | `a_decision_gives_up_no_chunk_that_a_later_recovery_loses` |
| Beyond 131,072 short runs, the next log denied a lost chunk | It forgot the overflow, and the run had no record | The run becomes a root, and the next log keeps both | `a_run_that_is_short_beyond_the_list_stays_doubtful_in_this_log_and_the_next` |
| A successor that wrote the first catalogue ended all doubt, although a server had come back empty | The first listing had only the new disk | It lists the disks that are lost or awaited as missing | `a_server_that_came_back_empty_before_the_first_catalogue_has_a_missing_disk` |

## Attacks that found nothing

These tests passed at once, so they were never seen to fail.

- Nineteen ways to read a lost chunk, through Python, fsspec, Zarr, HDF5 and S3 with a limited key, all say `unavailable`. So do `get -r` and a group. With `--run-depth 2`, a staging, S3, a large file and a receiver go on beside it (`readers-pass-over-a-doubtful-chunk`).
- A decision that three of seven servers have is not acknowledged, and frees no name (`decision-counts-before-it-is-firm`).
- The 65,537th withheld ID stays doubtful (`an_id_that_is_withheld_beyond_the_list_stays_doubtful_until_a_decision`).
- C gets `CHUNKCAST_UNAVAILABLE` and the remedy (`an_unknown_id_of_a_doubtful_run_is_neither_denied_nor_written`).
- A shut successor of 3e015efd was upgraded by hand on real processes, and denied no ID. It has one root for all IDs, so `--adopt ''` then closes the whole cluster, and says so. `--reopen ''` undoes that. The doubt also outlasts the lost servers' return, although their chunks are read again.

By reading alone:

- A late server's older mark waits while a decision is not firm. Under a seal that is not firm it is refused, but stays on its disk for the next log.
- A run that is retired within an evicted one seemed able to lower an outer seal's count alone. It carries no count, so both sides stay equal.

## The changed tests

Each successor in [the list](tests-changed-since-3e015efd.md#doubtful-runs) was compared with its predecessor. The three scripts of returned archives and the four of returned packs were compared by their descriptions alone. These had lost something:

| Loss | Restored by |
|---|---|
| placement's `recovery/tests` all ran under the earlier rules, so witnesses, empty disks, mounts and siblings had no unit test under today's | 23 of them run under both. Eleven others fail under today's, since they expect the old rules or build no catalogue |
| The expected failure about an archived run's listing had been dropped, while the bug stayed | The fix above, with a listing of several pages |
| `status_shows_a_file_that_has_lost_a_part...` ran in CI, and its two successors do not, since they lose parts by chance | Not restored. `lost-chunks-id-takes-other-bytes` checks in CI that the run is not `healthy` |

`upgraded-rivals-change-an-id-at-the-next-recover` needs an old build, so CI has only `an_upgrade_voids_earlier_marks_unless_the_old_successor_is_still_shut` for it.

## What is left

- The seal of an earlier release has no count. A listing within such a run compares its totals with its archive's. A wider one would have to do so for every archived run in its page.
- A gap in a run that is not doubtful is filled only when `recover` reports. To withhold it in the log, the list of withheld IDs would have to hold every pack that is reported out of order.
- A successor with no table counts a filler towards its run's seal. If a writer of 0.2.0 had left that gap, it can hide the loss of one more chunk in a second disaster.
- A table that is kept from a log with no recovery shows no root for an order whose run has no record. That is the limit C2.
- `--adopt mx/run7` is a prefix, and so closes `mx/run70/` too.

## A wrong alarm

With these fixes, three of 100 simulated disasters first failed. Each named one count of recoveries on both sides, and the one story that was read had two rival logs with that count.
The judge then took such logs for one. Once it told them apart, all 100 passed.
