# One server's key could give a reader false bytes

## How it showed

By reading, and then in tests. A reader with no majority in reach asks every server, and so does one whose voters are slow. One of them answered with a record of its own making,
and then with bytes that matched it. `get` returned those.

## Cause

A minority must be served by the only holder that it can reach, and nothing told that holder from a liar.

## Fix

A server's record counts if a voter or a second server names the same chunk, or, in a minority, if it comes with a *receipt*: a voter's signature over the chunk's ID, digest and size (`wire/src/receipt.rs`).

- A voter signs once for each turn, over a Merkle tree of the commits that it tells its servers of. Every way of becoming a holder ends in such an outcome, so rebuilt copies get receipts too.
- The holder writes the receipt with its note, in the same sync. A holder that missed the verdict has no note, and was never believed alone.
- A receipt carries the voter's certificate and its chain of warrants, which a disk keeps once. So a reader with only the cluster file can check it, also after `recover`.

Old copies have no receipts, and new keys void them. At first, a reader that might meet such copies took one server's bare word in a minority.

### Old copies

At first that state lasted for ever in a cluster that was upgraded, had had `keys create`, or whose `voters` were edited. It now ends in three steps.

1. At each start, such a server looks up the receipt of every copy, and verifies and claims those with no valid one (`server/src/core/renewal.rs`). The walk covers only the copies that were there when it began,
   and waits while the log is behind. If a later note is refused, or comes with a receipt that does not count, the server owes another walk. This alone spares old last copies their [wait in `recover`](bug-lies-to-a-successor.md#cost).
2. `status` asks each server whether it has finished, for the `voters` of the asker's own file. It does so only while no chunk is short of copies or left to move, so a fenced or drained server holds nothing up.
   The log keeps no count.
3. When all have, `status` gives a stamp of the authority and the founders. With that as `receipts` in its cluster file, it asks no more.

### Every reader demands a receipt

Until the operator added that line, a thief that was the only server to speak of an ID was still believed. We had argued that no rule closes this: a true holder that could earn no receipt looks just like a thief,
and a minority must serve its chunks. A review of the known issues pointed out that the reader can wait in both cases. So it now never takes one server's bare word.

After an upgrade or new keys, a minority with no voter and one holder therefore says `unavailable` until the copy has earned its receipt. That takes 16 to 64 hours for a server with 5.8 TB, and waits while it is cut off or full.
Linking new keys to the old authority would avoid it, but new keys are made because an old one may be stolen, and that one can sign receipts.

## What stays open

A receipt shows only that the ID *once* had these bytes. In a minority, a thief can serve a chunk that has since been retired, as an honest holder that is cut off does. It can serve the former bytes of an ID that was
written again after `recover --lost`, or after a second `init` with the same keys. The key of a former voter can sign for any bytes until new keys are made.

An honest server stops offering such former bytes once it has [reported to the later log](../recovery/bug-frame-changes-its-bytes-at-the-next-recover.md). For one that has not been in touch since, no fix is possible.
It has the same disk whether or not its run was retired meanwhile, and in a minority it must serve what it holds. To have `retire` wait for every holder would let one dead server keep all disks full.

## Cost

Datagrams have version 6, streams `chunkcast/5` and a store's label 4. New key files have a field that older releases refuse.

| | Before | After |
|---|---|---|
| `bench-log`, five voters on four busy cores, two runs of 5 s | 71,100 and 74,800 a second | 71,000 and 64,000 |
| The simulator's large backlog clears, median and worst of 12 seeds | 5.4 s, 7.5 s | 5.7 s, 8.2 s |

A lone holder's copy is read as soon as the reader knows that it has no majority. Each copy takes about 110 bytes, its ID, and 20 for each level of the tree more in the journal and the index, by arithmetic.
Goodput on real disks was not measured.

After an upgrade or new keys, each server reads and claims every old copy once: at most 100 MB or 95 copies a second by default, and a quarter of that beside ingest. At each later start it looks up 3,000 receipts a second.
The routine scrub waits for both. Until its cluster file has the stamp, `status` opens a stream to each server, 32 at a time. Streams have one new request and reply. A cluster that has had its keys and founders from the start pays none of this.

## Test

`a_lone_server_serves_its_true_copies_to_a_minority_and_no_others` and `every_holder_alone_serves_its_copies_after_healing_and_new_seats`
in `crates/cli/tests/hostile`, on real processes. `one_server_cannot_give_a_reader_in_a_minority_other_bytes` and those around it in `crates/client`.
For old copies, `an_upgraded_cluster_earns_receipts_and_then_a_lone_server_serves_only_true_copies` starts on folders that fcad07b wrote. It and the two after it are in `crates/cli/tests/hostile`,
and the rate and the end of the walk are in `crates/server/src/core/tests_of_renewal.rs`.
For a copy with no receipt, `one_server_cannot_pass_other_bytes_off_as_a_copy_from_before_receipts`.
For what stays open, `scripts/repro/security/minority-serves-a-retired-chunk` is expected to fail.
