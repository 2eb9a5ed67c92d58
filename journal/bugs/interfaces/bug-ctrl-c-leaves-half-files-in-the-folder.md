# Ctrl-C during `get` leaves half-written hidden files

## How it showed

Found by an independent test of the command line. Ctrl-C during `get` leaves half-written hidden files for good, and `put` of the folder stores them as data.

Ctrl-C during `get -r RUN -o FOLDER`, and then the same command again, which exits 0.

## Cause

`save` in crates/files/src/saving.rs writes to `.chunkcast-XXXXXX`, which only its destructor removes. `get` handles no signal, the name is random, and the next run looks for no old drafts. `files_in` in crates/cli/src/folders.rs takes them for the user's files.

## Fix

A draft has no name until it is whole and synced (`O_TMPFILE`), so even SIGKILL leaves nothing. A file system that lacks this, such as NFS, still gets a named draft. So `put` refuses a folder that has one, and names it.

## Test

`a_process_that_is_killed_while_it_saves_leaves_no_file`, and `scripts/repro/interfaces/ctrl-c-leaves-half-files-in-the-folder`.
