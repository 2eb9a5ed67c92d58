# A file was called stored although a part had been retired during its upload

## How it showed

While `put movie -` ran, an admin retired one of its parts with `retire --chunk`, as one would to free what a broken upload has left. Both commands exited 0, and the file could never be read.

## Cause

`retire` refuses a part that some manifest needs, but the manifest is written last. The upload never looked at a part again once it was acknowledged.

## Fix

A file with no run has each part looked up before its manifest is written, and again after. The upload fails with `retired` if one is gone. The parts of a file in a run cannot be retired by themselves.

`retire` looks for manifests and then deletes, in two steps. An upload that ends between them is rightly confirmed, and then loses the part that the admin has named. Only the log could make those one step, and it knows nothing of files.

## Cost

Two lookups for each 8 MiB of such a file; not measured. The same bytes cannot be stored under that ID again, since the part's ID is refused for ever.

## Test

`a_file_whose_part_is_retired_during_its_upload_is_not_called_stored` in `crates/cli/tests/end_to_end/files.rs`.
