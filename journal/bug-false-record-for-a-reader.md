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

Old copies have no receipts, and new keys void them. Whether there can be such copies is not the server's to say: keys that `configure`, `dev` or `demo` made with a new cluster name its founders, and a
reader whose key and cluster file agree on those demands a receipt. Any other reader still takes one server's bare word in a minority, but only after the others in reach have answered
or half of its time is gone, and never against another server's.

## What stays open

In a cluster that was upgraded, has had `keys create`, or whose `voters` were edited, a thief that is the only server in reach to speak of an ID is still believed. It cannot be told from the holder of an old copy,
which must be served.

**No fix is possible** while a disk may hold a copy with no valid receipt. Its holder and a thief show the reader the same, so the reader must take both or refuse both. Receipts for old copies alone change nothing either:
the thief withholds its own, and a reader in a minority has nobody to ask whether old copies are left.

**A fix is left to try** that would end that state. It has not been tried, and needs all three steps:

1. Each holder claims every copy that lacks a valid receipt. A claim already earns one, so today a copy gets it when it is written again or healed, when its server returns from being fenced, and in `recover`.
   The routine walk could do it for the rest, but would need to check each stored receipt against the present keys, and to skip the copies that the log does not know.
2. The log counts the disks that have finished, for these keys and `voters`. One that is away holds this up until it returns or is replaced.
3. An admin then issues readers' keys that name the founders, as those of a new cluster do. Readers with older keys stay as they are.

Step 1 alone would also spare old last copies their [wait in `recover`](bug-lies-to-a-successor.md#cost).

A receipt also shows only that the ID *once* had these bytes. In a minority, a thief can serve a chunk that has since been retired, as an honest holder that is cut off does. It can serve the former bytes of an ID that was
written again after `recover --lost`, or after a second `init` with the same keys. The key of a former voter can sign for any bytes until new keys are made.

## Cost

Datagrams have version 6, streams `chunkcast/5` and a store's label 4. New key files have a field that older releases refuse.

| | Before | After |
|---|---|---|
| `bench-log`, five voters on four busy cores, two runs of 5 s | 71,100 and 74,800 a second | 71,000 and 64,000 |
| The simulator's large backlog clears, median and worst of 12 seeds | 5.4 s, 7.5 s | 5.7 s, 8.2 s |

A lone holder's copy with no receipt is read after 2.8 s, and one with a receipt as soon as the reader knows that it has no majority. Each copy takes about 110 bytes, its ID, and 20 for each level of the tree more in the journal and the index, by arithmetic.
Goodput on real disks was not measured.

## Test

`a_lone_server_serves_its_true_copies_to_a_minority_and_no_others` and `every_holder_alone_serves_its_copies_after_healing_new_seats_and_new_keys`
in `crates/cli/tests/hostile`, on real processes. `one_server_cannot_give_a_reader_in_a_minority_other_bytes` and those around it in `crates/client`.
The simulator's readers demand receipts. Expected to fail: `one_server_cannot_pass_other_bytes_off_as_a_copy_from_before_receipts`.
