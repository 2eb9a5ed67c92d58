# `retire` listed parts that another file needed

## How it showed

`scripts/repro/interfaces/retire-lists-a-shared-part`: two files with no run shared a stretch of zeros. Retiring the parts that were listed for one destroyed the
other, and banned that part from every later file.

## Cause

Parts were named by their bytes alone. That is safe within a run, which goes as a whole, but files with no run are retired one by one.

## Fix

The parts of a file with no run are named by its ID too, so no check has to race with a write. For files that were written before, `retire` leaves out
the parts that another file needs. It refuses to retire any part that a file needs, and [pins](bug-part-retired-during-its-upload.md) cover an upload that ends just after that check.

At first the new names kept a second write of an older file from bringing back a part that it had lost. That write now copies its parts to the old names.

## Cost

The manifest of a file with no run has version 2, and an older client takes it for a file of 261 bytes, so upgrade readers first. Version 1 is still
read, and files in runs are unchanged. Files with no run no longer share space, and writing an older one again leaves a second set of parts. Retiring
a part reads the part lists of all files with no run.

## Test

`retiring_a_file_and_its_parts_harms_no_other_file_now_or_later` and `a_part_that_older_files_share_is_retired_only_after_the_last_of_them` in
`crates/cli/tests/end_to_end/files.rs`.
