# A large listing takes away the working folder

## How it showed

Found by independent tests of the mount and of public reports. After a listing of 205,000 folders, `getcwd` gave `ENOENT` to programs that stood in the mount.

## Cause

To bound its memory, the mount had the kernel invalidate the oldest folders, which are those on the way to all others.

## Fix

It asks the kernel to prune, which spares what is in use. Before Linux 6.18 it invalidates only names with none beneath them, which no program has entered.

## Test

`no_folder_on_the_way_to_another_name_is_surplus` in `crates/mount/src/inodes.rs`, and `scripts/repro/interfaces/large-listing-takes-away-the-working-folder`.
