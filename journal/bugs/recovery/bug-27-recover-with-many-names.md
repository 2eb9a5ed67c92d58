# `recover` failed once the map had about 2,000 names

## How it showed

It exited 4 every time, with "the servers that are needed did not answer".

## Cause

It sends the whole map in one message, and an admin's message could have 64 KiB.

## Fix

An admin may send 16 MiB, as a server may. The command names lost servers to the log 2,048 at a time, so that each step fits in an entry. It asks 512 servers at once, so that it has enough descriptors.

## Cost

It was run with 5,000 names. With 65,536 only the size of the message is tested, as planning the groups of so many takes `init` too long.
An admin's key can make a server buffer more. With many names whose addresses swallow packets, the first step takes `--timeout` for each 512 of them.

## Test

`an_admin_can_send_a_map_with_every_name_that_there_can_be`, and `scripts/repro/recovery/recover-fails-with-many-server-names`. The script now declares the absent servers lost before its first write, since a [new log waits for them](bug-22-second-init-changes-a-chunk.md).

Reviewed independently: the script is as strict as before, since its second `recover` still sends every name and is judged in the same way. It cannot be staged in its first form. Five new voters beside
1,995 silent servers are exactly what a second `init` looks like while the holders are off, and a mark that told the two apart would be lost, or put back, when the voters are installed anew.
