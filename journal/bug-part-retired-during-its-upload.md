# A file was called stored although a part had been retired during its upload

## How it showed

While `put movie -` ran, an admin retired one of its parts with `retire --chunk`, as one would to free what a broken upload has left. Both commands exited 0, and the file could never be read.

## Cause

`retire` refuses a part that some manifest needs, but the manifest is written last. The upload never looked at a part again once it was acknowledged.

## Fix

A file with no run has each part looked up before its manifest is written, and again after. The upload fails with `retired` if one is gone. The parts of a file in a run cannot be retired by themselves.

## Cost

Two lookups for each 8 MiB of such a file; not measured. The same bytes cannot be stored under that ID again, since the part's ID is refused for ever.

## Still open

`retire` looks for manifests and then deletes, in two steps. An upload that ends between them is confirmed, and then loses the part that the admin has named. So does a file that a client of an older release
writes with [shared parts](bug-37-retire-lists-a-shared-part.md), and such a client does not look at its parts again either.

Two fixes are left, and neither was tried:

- `retire` writes a mark for the part before it looks for manifests, and an upload looks for marks after it has written its manifest. At least one then sees the other, and gives up.
  A `retire` that is refused or killed leaves its mark, which something must withdraw. Older clients would not look.
- The order to retire names the index of the log at which `retire` began to look, and the log refuses it if a chunk with no run has been committed since. That covers older clients, but changes the signed order and the log's rules.

## Test

`a_file_whose_part_is_retired_during_its_upload_is_not_called_stored` in `crates/cli/tests/end_to_end/files.rs`.
`a_file_whose_upload_ends_between_the_steps_of_retire_keeps_its_parts` there shows what is left, and is expected to fail. It makes `retire`'s two calls itself, so it must follow a fix that changes them.
