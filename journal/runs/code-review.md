# A review of the product's source at 18e66cc1

All of the product's Rust and Python was read once, independently of its writing: about 100,000 lines, not counting tests.
That includes all that has changed in it since f7c1d65. Reading found three bugs, and none in the store, the log or the transfer.

It was one quick reading, with no proof and no new runs under faults. It can find a slip within a function or a file. It says little
about races between threads or nodes, which the simulator and the fault tests must find.

## What was covered

| How | What |
|---|---|
| Read | Every crate in `crates/`, `c/src`, `python/src` and the package `python/chunkcast`. That has all of the product's `unsafe`, which is in `sys`, `hash`, the C library and `python/src/reads.rs` |
| Read as a diff | What changed in `store`, `sys`, `client` and `series` from 18e66cc1 to 001d0494. It showed no bug |
| Not read | Tests, examples, `lab/`, `scripts/`, the C and C++ headers, the status page's HTML, and all later changes |
| Searched for duplicates | 992 files, for runs of eight lines or more. Of 57 pairs, 45 are alike only in shape. Three of the others were in the product, and are named below |
| Searched by names, at 961c9766 | Public items with no user, unused dependencies, and names in the docs that the code lacks |
| Not checked | Unused options and metrics, and the prose of `docs/internals` against the code |

## Bugs

Each has a test that failed before its fix.

| Bug | Now |
|---|---|
| In Rust, `finish` after a file's `write` had failed or was cancelled stored the file without that part, under its ID and for ever. Python already refused that | It fails |
| In Rust, a file's `Reader::next` skipped a part if it was cancelled, or called again after an error | It goes on where it was, or repeats the error |
| An HDF5 export of a series with several modules named one axis too few, so it was no valid `NXdata` | It names them all |

## Tidied

| Finding | Now |
|---|---|
| `get_object` and `head_object` in `s3` began with the same 15 lines | They share them |
| `status --listen` had its own copy of `listen`, and `drain --wait` its own way to write a note | They use those of `console` |
| `mounts.rs` had 718 lines | The list's file and the tests have files of their own |
| `command_bytes` in `consensus`, `is_expecting` in `wire`, and `proptest` had no user | Removed |
| Renames had left wrong names in the docs, in a test and in two comments | Mended |

## Left as it is

| Finding | Why |
|---|---|
| `format3` and `format4` in `placement` share lines | They are frozen copies of stored formats |
| Three of the store's test files wrap a disk | Each hooks another call |
| `on_message`, `on_voter_message`, `look_up` and `turn` in `voter`, and `apply` in `placement`, have 100 to 140 lines | `turn` is one ordered sequence, and the others are flat lists of cases |
| `next_move` in `voter` has 176 lines and makes four decisions. `node/messages.rs` and `is_read` both list the requests that read | Both are worth mending, and neither is a bug. A change to the voter needs a full run of the simulator, for which there was no time |
| `Store::remove_drafts` removes a second archiver's drafts too | It runs only once every object is there, and an archiver whose commit fails goes on if the object reads back sound |

The files over 700 lines are all tests or checks. The longest are `scripts/outside-check/scenarios.py`, with 1,448, and `crates/consensus/tests/simulation/scenarios.rs`, with 1,198.
