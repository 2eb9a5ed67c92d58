# A partial review of the code from f7c1d65 to 961c9766

The change adds 84,000 lines. About 4,000 were read, independently of their writing, and the rest was only searched. No bug was found, which says little of the code that was not read.

## What was covered

| How | What |
|---|---|
| Read | All of `archive`; of `series`, the format, reader, follower, survey, writer and buffers; `server/src/process/mounts.rs` |
| Searched, by names | Public items with no user, unused dependencies, long files and functions, and names in the docs that the code lacks |
| Searched, by text | Runs of seven lines that stand twice in `crates/` |
| Not read | `client`, `store`, the server's `data_path`, the chains, views and arrivals of `series`, and every other crate |
| Not checked | Unused options and metrics, the comments of switches that are off, bounds of queues outside what was read, and the prose of `docs/internals` |

## Fixed

| Finding | Now |
|---|---|
| `mounts.rs` had 718 lines | The list's file and the tests have files of their own |
| `command_bytes` in `consensus`, `is_expecting` in `wire`, and `proptest` had no user | Removed |
| The docs named `shelves.rs`, `OldRegisterAt` and a test, all renamed or gone | Mended |
| A rename had left the test `…is_not_heard_in_voter_message` | It is `…is_not_heard_by_the_voters` |

## Left

| Finding | Note |
|---|---|
| `get_object` and `head_object` in `s3` begin with the same 15 lines | The library gives them different input types |
| `voter/src/node/messages.rs` and `is_read` in `queries.rs` both list the requests that read | The lists differ in part, and a new read must go in both |
| Three of the store's test files have similar wrappers of a disk | `hooked.rs` might serve all |
| Functions of 100 lines or more | In `voter`: `next_move` 176, `on_message` 139, `on_voter_message` 133, `look_up` 113, `turn` 100. In `placement`: `apply` 111 |
| `Store::remove_drafts` removes every draft of a run's archive | By reading, that includes those of a second archiver, whose commit would then fail. Its callers were not read |

Files over 700 lines are now all tests or checks:

| File | Lines |
|---|---|
| `scripts/outside-check/scenarios.py` | 1,448 |
| `crates/consensus/tests/simulation/scenarios.rs` | 1,198 |
| `crates/consensus/tests/old_disk_model.rs` | 989 |
| `python/tests/test_receiver_faults.py` | 924 |
| `lab/check/tests/known_bad.rs` | 873 |
| `crates/cli/tests/end_to_end/recovery.rs` | 852 |
| `crates/placement/src/state_machine/recovery/tests.rs` | 753 |
| `lab/sim/tests/seeds.rs` | 712 |
