# Ctrl-C during `get` leaves half-written hidden files (open)

## How it showed

Found by an independent test of the command line. Ctrl-C during `get` leaves half-written hidden files for good, and `put` of the folder stores them as data.

Ctrl-C during `get -r RUN -o FOLDER`, and then the same command again, which exits 0.

## Cause, by reading

`save` in crates/files/src/saving.rs writes to `.chunkcast-XXXXXX`, which only its destructor removes. `get` handles no signal, the name is random, and the next run looks for no old drafts. `files_in` in crates/cli/src/folders.rs takes them for the user's files.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/ctrl-c-leaves-half-files-in-the-folder` is expected to fail.
