# Breaking the fixes for archives

Somebody who wrote none of holds, the scrub and the guards of `evict` tried them on real clusters, alone and beside the new `recover`.

## Found and mended

Each script is in scripts/repro, and said `BUG:` before its fix.

| What happened | Cause and fix | Script |
|---|---|---|
| One doubtful run stopped every rule of `tier`, so the cluster would fill. | The log lists no runs beside a doubtful one, and the whole survey failed. `tier` now takes the names from the known chunks, and passes over the doubtful. They age from the end of their doubt, since they took no writes. | `doubtful-run-stops-tier` |
| During a doubt, `archive` refused every new folder. | The search for missing mounts listed all runs. It now reads the catalogue. | the same |
| A writer at its quota kept trying, and its run was sealed. | Holds had replaced the longer wait under a full quota, and plain puts take none. A failed put now holds its run for 30 s, or until one gets through. | `tier-seals-a-run-whose-writer-is-refused` |
| A link to the first place passed for the second, and the run was evicted with one copy. | Places were compared by name. The run's folders are now compared by device and inode, before the seal and before the eviction. | `two-places-are-one-folder` |
| `scrub --archives` erased the finding about a second copy without reading it, and said that all was verified. | It took any unrecorded place for an abandoned one. It now reads what `status` names, and `archive` withdraws a finding when it moves the run. | `scrub-by-hand-hides-a-damaged-second-copy` |
| It also passed an only copy that was due to expire. | It always accepted that risk. That now takes `--may-expire`. | `evict-frees-a-run-that-its-bucket-will-delete` |
| A full or read-only archive was never scrubbed past its first run, and `status` said `healthy`. | The scrub waited for its ledger. It now waits only once it has a finding. | `full-archive-stops-its-scrub` |
| A sound run was called damaged for ever. | A later rule that also fitted it demanded other places. The first rule now counts for the scrub too. | `scrub-heeds-a-rule-that-does-not-count` |

## Attacks that found nothing

- **The rule of holds,** in a new simulation, `lab/sim/src/holding.rs`. It draws kills, power cuts, pauses and cuts, also one way, of any number of 3 to 7 servers, and restarts of writers. No answer that called itself complete lacked a connected writer's hold in 200 seeds. In many seeds an incomplete answer did, so the wait is needed. The scrub is not simulated.
- Two `tier`s with a rule of two places, on eight runs. That is now part of `two-places-are-one-folder`.
- A 90 MiB file to MinIO, in three parts with checksums.
- A `tier` that ran through a `recover` with three of seven servers lost, and then through `--adopt`, with an open, a sealed, an archived, an evicted and a short run. It freed none that was doubtful. It keeps the short run and says why, since only one place has its lost chunk.

## Left as it is

| What | Why |
|---|---|
| A hold that comes between `tier`'s last question and the seal is too late. | This was read, and not staged. A hold is not acknowledged, so a check in the log would only narrow the gap. The writer gets `sealed`, and all that was acknowledged is in the run. |
| A writer that is quiet between plain puts holds nothing, and an S3 client cannot hold. | Nothing tells it from one that has finished. An open multipart upload could hold its run, but an abandoned one would then keep it from its archive. |
| `status` forgets a finding when the voters restart while no `tier` runs. | Keeping it takes a new kind of stored entry. It is in the known issues. |
| Readers do not turn to the second place. | The signed order has one place. They get `unavailable` until `archive RUN SECOND`. |
| Two names for one bucket pass for two places. | Only folders are compared. |

## The tests that those fixes changed

| Test | Verdict |
|---|---|
| `tier-seals-a-series-that-waits-for-its-quota`, in place of four scripts | As strict. It has the small write, and waits until two younger runs are evicted where the others slept. |
| The unit tests of the waits for a quota | Their code is gone, but two of their promises had no successor. A plain writer at its quota was no longer spared, which is the bug above. That an aborted series is archived still held, and is now `tier-never-archives-an-aborted-series`. |
| `rotten-archive-goes-unnoticed` | Stricter, but it had lost the case with no `tier`: its scrub by hand came after `tier`'s finding. That case is now in `scrub-by-hand-hides-a-damaged-second-copy`. |
| `archive-goes-beneath-a-mount-that-never-served` | It tests the part that was mended. The old one expected a failure, which remains on loopback and on other file systems, and has its row in the known issues. |
| `run_life` in placement | Stricter: it compares with the model's own count wherever there is a table. |
| The expected failure in `test_retired_runs.py` | Sound. It allows only a missing file, with one flag of a new rclone, and that rclone's exit code is checked first. It is not strict because the tool's version is not pinned. |
