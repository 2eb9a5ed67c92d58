# A download to a scratch file's descriptor appended

Found by an independent attempt to break the fixes of files and series.

## How it showed

A program downloaded three scans in turn to one descriptor, and h5py read the first each time.

## Cause

[The first fix for `>>`](bug-get-to-stdout-wipes-an-appended-file.md) continued every descriptor. A unit test had shown that, and was wrongly changed to rewind.

## Fix

Only standard output and error, and descriptors that append or only write, are continued.

## Test

`a_file_that_is_named_by_its_descriptor_gets_the_bytes_there` in `crates/files/src/saving.rs`, as it was before.
