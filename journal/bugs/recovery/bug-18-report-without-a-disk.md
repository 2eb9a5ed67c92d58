# A server's report counted although one of its disks was missing

## How it showed

Servers dropped a large disk as hung during `recover`. The command exited 0, `status` said `healthy`, and the chunks on those disks were `not-found`. A disk that fails to open did the same. This is the half of that bug which is about reports.

## Cause

A server reported the disks that it still had, and the log took that for all.

## Fix

A registration already shows which configured disks are missing. The log remembers them, and counts no report of that server until they are back or declared lost with `--lost server:N/disk:K`.
`recover` goes on waiting for a server that answers it, although `status` calls that server down while it searches its disks.
A report names its session, so one that was made without the disk cannot count after the disk is back.

## Cost

A failed disk needs the operator's word before the log opens. A disk that is not mounted, with an empty folder in its place, still looks like a replaced one. `recover` names the servers that are wholly empty before it asks to confirm.

## Test

`a_report_without_one_disk_counts_only_once_that_disk_is_back_or_declared_lost`, `a_disk_that_does_not_open_is_waited_for_until_it_is_back_or_declared_lost`, and `scripts/repro/recovery/recover-drops-large-disks`, which runs in CI.
