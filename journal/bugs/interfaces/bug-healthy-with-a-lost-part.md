# `status` says `healthy` while a large file lacks a part (open)

## How it can come about

A manifest is written only after each of its parts is acknowledged, so each part has had a record. A part is a chunk like any other: while it has a record and no copy, `status` says `chunks-unavailable`.
A record goes in only two ways.

- **It is retired.** A run takes its files and their parts together. `retire --chunk` [refuses a part that a file needs](bug-37-retire-lists-a-shared-part.md).
  It cannot know of a file that has no manifest yet, so [that file's upload fails](bug-part-retired-during-its-upload.md). The libraries' `retire_chunk` deletes whatever chunk an admin names, unless it is pinned.
- **`recover` finds neither a copy nor a voter's table that has it.** That takes the loss of all three holders' disks, and of the voters' too.

## Why it is not fixed

`healthy` says that every chunk which the log knows has its three copies, so that the next disk may be taken. That is true here. A small file that is lost in the same way leaves no trace in `status` either.
The loss is reported where it is found: [`recover` names the file](bug-25-files-with-lost-parts.md), `ls --missing` calls it `unreadable`, and `get` fails.

To count it, every `status` would have to read every list of parts. It would also never say `healthy` again until the run was retired, which would stop each runbook that waits for that word.

## Test

`a_file_that_has_lost_a_part_is_named_by_recover_and_by_ls_missing` in `crates/cli/tests/end_to_end/files.rs`, and `scripts/repro/recover-hides-files-with-lost-parts`.
`scripts/repro/healthy-with-a-lost-part` demands another word of `status`, and is expected to fail.
