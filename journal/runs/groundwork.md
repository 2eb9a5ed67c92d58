# The new layout, names and seams changed no behaviour

## Histories

`chunkcast sim --seed N --history FILE` gives the same bytes at f7c1d65 and at bacae609 for each of the seeds 0 to 199.
By bacae609 the layout, the names and the seams were all in place.

## Tests before and after

Counted as test functions in the Rust and Python sources, f7c1d65 has 1,398 and bdf74079 has 1,623. Of the old names, 54 are gone:

| Commit | Names | What became of them |
|---|---|---|
| 6e7d6718 | 19 | Renamed with the words in them, such as `fuzz_council`. The commit adds and removes no test. |
| bf55b768 | `the_readmes_examples_run_word_for_word` | Now `the_quick_start_runs_word_for_word`. |
| f5d53556 | `a_file_of_the_second_version_is_read`, `a_late_mount_in_a_log_of_the_release_before_demands_no_report` | Deleted with formats that no release wrote, as were the renamed tests of the table's formats 5 to 7. |
| 883b1d61 | `fuzz_request`, `a_silent_visitor_does_not_shut_out_the_next` | The first went with our HTTP parser. The second is now `a_request_is_answered_while_25_earlier_connections_stay_idle`. |
| 65557e75 | 18 | Deleted with the rate controller, and [reviewed](edited-fault-tests.md#the-clocked-window). |
| bbabff37, d4764dc8, 7f0f8b20, 6432b710, 1c0bc242, 94c7b1e7, 0c707450 | 12 | Changed or replaced by fixes and by the data path's work, which do change behaviour. |

## CI

Runs of `.ci/run` on bdf74079, in order, with none left out. Each that we ran has 1,784 checks.

| Cores | Builds | Time | Result |
|---|---|---|---|
| 32 | warm | 6 min 35 s | green |
| 32 | cold | 8 min 6 s | green |
| 32 | on the CI service | 8 min 4 s | green |
| 32, shared with eight builds | warm | 9 min 12 s | green |
| 2 | warm | 53 min 25 s | One check failed: the outside check's judge [took `busy` on full cores for a breach](../bugs/laboratory/bug-busy-on-two-full-cores.md) |

At 961c9766 a run on two cores took 72 minutes, and 3 of its 2,096 checks failed. One was a test of the archive, which ec85ac3f mends. One was `no_writer_starves_behind_full_uplinks`,
whose 96 simulations met the guard against hangs after 30 minutes, so the simulator's tests now get 80. The third was not identified.

The runs before release 0.2.0, in order, had about 2,140 checks each. **They do not include five green ones in a row.**

| Commit | Cores | Time | Result |
|---|---|---|---|
| 18e66cc1 | 32, shared with builds | 26 min 48 s | green |
| 98741c2e | The same, at a load of 200 | stopped | A Python test's alarm raced with its exit (mended in 7b4b8a41), and a simulation timed out |
| 33c2cdb5 | 32, cold | 10 min 44 s | green |
| 33c2cdb5 | 2 | 64 min 12 s | green |
| 83b05a0d | 32 | 8 min 18 s | [A test missed its server](edited-fault-tests.md#a-bench-that-ended-before-its-server-was-killed) |
| 8feb5b82 | 32 | 7 min 59 s | Two Python tests got the same port (mended in c11481e3), and the outside check broke a rule |

That rule was B8 *busy-has-cause*, in `crashes`. One new put of 884 bytes among 38,291 ended as `busy` after its whole 5 s. **The cause is unknown:** the next run overwrote the record,
and eight more runs of the scenario did not show it. [Two possible causes](../bugs/transport/bug-small-put-is-busy-after-five-seconds.md) were mended later.
