# A file was called stored although a part had been retired during its upload

## How it showed

While `put movie -` ran, an admin retired one of its parts with `retire --chunk`, as one would to free what a broken upload has left. Both commands exited 0, and the file could never be read.

## Cause

`retire` refuses a part that some manifest needs, but the manifest is written last. The upload never looked at a part again once it was acknowledged.

Looking again, before and after the manifest, was not enough. `retire` looks for manifests and then deletes, in two steps, and an upload that ended between them was confirmed and then lost the part.
A retirement just before the manifest failed the upload, but left a file that was listed and could not be read.

## Fix

The log decides. Before its manifest, a file with no run writes a *pin* for each part and for the part list: a small chunk under the part's ID and `-pin`, which holds the file's ID. Then it looks the part up.
The log does not retire a part that has a pin. So either the retirement came first, and the upload fails with `retired` and leaves its ID free, or the pin did, and `retire` exits 2.
That holds for the Rust library's `retire_chunk` too. The parts of a file in a run, as all S3 objects are, cannot be retired by themselves.

`retire` first retires the pin, but only if its file is retired, or is stored without that part. Neither can change, so it may pause there for any time. It writes no mark, so one that is refused or killed holds up no upload,
and it works in a full cluster. No other write can make it start again. Files from before pins are still found by their manifests, and older clients can no longer connect.

Any writer's key can store a chunk under a pin's ID. One that named a file that `put` refuses kept its part for ever. A part's name is made from its file's, so `retire` now checks that, and retires a false pin. A writer can also make a part whose name fits, so a pin that names a refused file is false in any case.

| Other option | Against |
|---|---|
| `retire` writes a mark, and uploads look for marks | It could not free a full cluster, and a killed `retire` leaves its mark. |
| The log refuses the order if any manifest has come since `retire` began to look | Steady writes starve it, and a manifest can still follow the retirement. |

## Cost

One small chunk and two lookups for each 8 MiB of such a file, and a second retirement to free each part; not measured. `status` counts the pins as chunks. Streams have version 6, since all voters must apply the same rule.

Once a part is retired, the same bytes cannot be stored under that file's ID, since the part's ID is refused for ever.

## A full cluster could not free a dead upload's parts

An upload that dies or finds the cluster full between its pins and its manifest looks like one that has paused. Its parts could be freed only after the file was sent again, or other bytes were put under its ID, and a full cluster takes neither write.

Now `retire FILE --chunk` retires the file's ID although nothing is stored under it, and names the parts, whose pins are then spent. It does so only if the cluster is full and a part of that very file has a pin.
So a slip of the keyboard still uses up no name, and an upload that has room to end is left alone. The log orders the retirement and any manifest, so no file is stored without its parts.
A `retire` that was killed or timed out after its order never named the parts, and a second one said that the space was being freed. Now it names those that are left, for any retired file whose parts are its own.

The cost is that the ID is refused for ever, and an upload that had only paused ends with `retired`. The order names the file, so it deletes one that was stored just before, as it always has.
Voters take one more request, `RetireEvenIfAbsent`. The log's format is the same. `a_full_cluster_can_free_the_parts_that_a_dead_upload_has_pinned` fails without the fix.

## Test

`a_file_whose_part_is_retired_during_its_upload_is_not_called_stored`, `a_file_whose_upload_ends_between_the_steps_of_retire_keeps_its_parts` and
`a_part_is_not_retired_until_the_upload_that_pinned_it_can_no_longer_need_it`, with `a_false_pin_does_not_keep_a_part_for_ever`, in `crates/cli/tests/end_to_end/files.rs`,
and `of_a_parts_pin_and_its_retirement_the_first_in_the_log_wins` in `crates/placement/src/state_machine/tests.rs`.

Reviewed independently: in 259 races of an upload's end with a retirement, on real processes and with some voters killed, exactly one side won each time.
