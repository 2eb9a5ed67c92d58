# `put` of a folder started over each time

## How it showed

`scripts/repro/interfaces/folder-put-never-resumes`: under a rate limit, six attempts all ended with `busy` in an idle cluster.

## Cause

Sixteen jobs shared the link while each one's timeout ran, and the first failure ended the command. The next attempt began with the files that were
stored already.

## Fix

Files that fail with `busy` or `unavailable` are repeated with fewer jobs, until one fails with the link to itself. Files with no record go first. The
others are still written again afterwards, so that three living holders confirm each. A file's timeout grows by the time that `--rate-limit` makes it
take.

## Cost

A cluster that takes nothing is found out after two rounds of timeouts, not one. The number of jobs does not rise again within one command.

## Test

`a_folder_goes_in_through_a_link_that_is_too_slow_for_all_its_jobs_at_once` in `crates/cli/tests/end_to_end/files.rs`, and two tests of the repeats in
`crates/cli/src/folders.rs`.
