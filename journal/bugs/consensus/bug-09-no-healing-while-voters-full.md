# Healing stopped while the voters were full

## How it showed

`scripts/repro/consensus/no-healing-while-voters-full`: 45 s after a dead server was fenced, none of its copies had been rebuilt.

## Cause

A server fetched copies only while it would take writes, and it refuses writes when the voters are full.

## Fix

Rebuilding has its own condition: the server's own disks, its session and the log's backlog. A rebuilt copy adds no row to the voters' table.

## Cost

Healing adds entries to a log that is short of space; they are trimmed as usual. Not measured. No format changed.

## Test

`a_server_rebuilds_copies_while_the_voters_are_full`.
