# A start with three bad disks uses all the evidence

## The problem

Two rules let a cluster go on after a power cut where f7c1d65 waited: [beside two empty voters](empty-and-damaged-voters.md), and [without servers that include no copyset](copysets.md).
With a third bad disk among the voters, each could call an acknowledged chunk `not-found`. To wait again would bring back the stops that they ended.

## What changed

Each row has a test in the voter's `bad_disks.rs` or `copysets.rs` that failed before, or a flaw that the model now finds.

| The history | The rule |
|---|---|
| Voters that joined after the backup start a moment late | Without a cover, voters listen for 2 s, and ask any seat that speaks. The newer history then wins, with no `recover` |
| A server that joined later is silent | It is awaited if a voter's cluster file lists it, or if it has connected to any voter |
| A server that the old log had fenced returned in the lost part | It is awaited, unless it was drained or declared lost |
| Two folders are empty, and the third was copied back as files | Only `resume` opens the log |
| Three folders were copied back as files | Every server is awaited. f7c1d65 did without two here |
| A holder comes back with an empty store, or one that the log knows to be old | It counts among the silent. An answer counts only after its server has registered, which is when the log learns that |
| Only a silent rack has saved a retirement | It is acknowledged once a copyset or three voters' servers have saved it |
| The backup ends in a change of the copysets that was never committed | A roll call also goes by the former copysets, until a later entry names that change as committed |

The model of copysets now has retirements, and backups with up to two uncommitted changes. It finds a wrong opening without either of the last two rules, and none with both.
The other rules only add waits to what the models accept.

The first attempt listened for 2 s only in a voter's first recovery round. It took its floor from the newcomers, and 200 ms later measured it again without them, and led.

Not built: a new server holds nothing until a fourth has saved its joining. That stops healing whenever two of five are dead, and moves the gap to four bad disks.

## What no rule can close

Both need a disk to be put back as a whole image, which has no trace of that, or a folder from a release that made no stamp. Take a moment T, at which every disk is copied.

**Beside two empty voters.** Servers 3 and 4 of five are switched off at T.

1. All power fails at T, and 0 and 2 come back empty.
2. The cluster goes on, and 5 and 6 join, are listed nowhere, and take a chunk with 0. All power fails. 0 and 2 come back empty, 1 gets its disk of T, and 5 and 6 stay off.

The five that run have the same disks in both, and hear the same. In the first every server runs, and writes must go on.

**Without a rack.** X and Y are among silent servers that include no copyset.

1. All power fails at T.
2. A chunk is acknowledged on X, Y and Z. All power fails, and every other disk that knows of it, Z's too, is that of T again.

These are the same too, and in the first writes must go on. If one rack is silent and chunks span three, it takes two such holders. The log closes as soon as a server that knows returns.

## On real processes

The outside check's `seven-voters`, `forgotten-voters` and `restored-voters-and-an-emptied-holder` broke no promise, in a debug build on four shared cores. In an earlier run of the second, at a load of 45,
one read by a new client took 3.5 s against a limit of 3. That was not traced. Earlier runs of the other two were staged wrongly.

## Cost

- A start beside two empty voters takes 2 s longer, and needs `resume` if a server is dead and was never drained or declared lost.
- From 12 servers on, a retirement waits for one more commit, and for an fsync that every server makes. Retirements that come together share those.
- Moving three voters' folders to other disks at once looks like a restore, and makes that one start wait for every server.

## The shortcuts are a setting

An audit of the known issues found the flaw in the two proofs above: they assume that writes must go on. The log can wait in both histories, and now does.
Every doubt calls every server, and voters that went on with no cover wait for `resume`. `copysets = true` brings both shortcuts back. The log's rule and its entries are unchanged.

**Cost.** A power cut needs `resume` if any server stays off that was not drained, or if two of five voters' folders are empty, or one of three. `--trust-disk` is an operator's word already, and keeps the shorter roll call.

**What remains.** If every voter is put back to before some servers joined, and those are silent and in no voter's cluster file, nothing tells that from a plain power cut. Only an operator's word after every power cut would close it.
A server now takes copies only once [most servers have saved its joining](catalogue.md), so this needs most servers' stores to be put back as well.

**Tests.** `a_restored_log_stays_closed_while_the_only_two_servers_that_know_are_silent`, which was expected to fail, and `beside_two_empty_voters_nothing_is_denied_although_no_disk_recalls_the_silent_newcomers`.
`whole_images_deny_nothing_although_no_disk_recalls_the_silent_newcomers` and `the_log_opens_after_a_power_cut_although_a_server_stays_off` are expected to fail.
