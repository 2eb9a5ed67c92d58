# A retirement was undone, and later deleted new chunks

## How it showed

The old log, behind a cut, retired a run. When the cut healed the run was back, its name took new chunks, and the next `recover` deleted those.

## Cause

Only the command carried the servers' archives of retirements over, and the log opened by itself when the late servers had reported. An archived retirement was obeyed however late it came.

## Fix

A server sent its archives before it reported, and the voters verified the signatures. [The catalogue](../../decisions/catalogue.md) has replaced that: most servers have each retirement before it counts.
Once the log is open, an inherited retirement counts only if its run has no chunks. Otherwise the server clears that archive, so that no later successor meets it. A successor also takes none from a server
without which an earlier log opened, which the map says, so that it is known even if no table survives.

## Cost

Each server sends each of its distinct archives once, 48 retirements to a round trip, before it reads its chunks. That was not measured with a large archive.
A retirement that only a server declared lost knew of can be void. The map has one more field.

## The map was saved too late

By reading: if the new log and all its tables were lost in the quarter of a second before any server had saved that map, the retirement was still obeyed. Now a voter sends such a map before any outcome,
and a holder marks no new copy until its disk has that map. So every holder of an acknowledged chunk knows. The first writes after the log opens wait for one more sync.
The test is `no_new_copy_is_marked_until_the_disk_knows_who_is_outlived`.

## Since the election

A log behind a cut cannot make a retirement firm, so it neither acknowledges nor obeys one, and [the successor never reads it](../../decisions/recovery-election.md).

## Test

`a_retirement_behind_a_cut_is_never_acknowledged_and_deletes_nothing_in_any_successor`.
