# `get` of a run stopped at `a` and `a/b`, and did not sync its folders

## How it showed

With both IDs in a run, `get -r` ended there each time, and never copied the rest. And a power cut after it exited 0 could undo the folders that it
had made, though the run may have been retired by then.

## Cause

No path can be both a file and a folder, and any local error ended the command. Only the folder that held a file was synced, not those above it.

## Fix

An ID that clashes is left out and named, like others that cannot be a file's name, and the command exits 2 after copying the rest. Before it
succeeds, it syncs every folder from its files up to the first that was there before.

## Cost

One more sync for each folder.

## Test

`an_id_that_is_also_a_folder_does_not_stop_the_rest_of_a_run` in `crates/cli/tests/end_to_end/files.rs`. The syncs were seen with `strace`, and have
no test.
