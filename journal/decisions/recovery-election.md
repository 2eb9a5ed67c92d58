# `recover` as an election among the servers

## The problem

`recover` used to ask whoever answered, merge their maps and their archives of orders, and found a log from the result. Nothing said when it had heard enough, so it guessed:
`--servers` asked the operator for a count, the keys folder hinted at others, and each server that returned later handed over orders that had to be judged. Each guess had its bug, and each fix a new one.
The command was 2,500 lines of blocking calls in the command line's crate, so the simulator could not run it.

With [the catalogue](catalogue.md) on most servers, "enough" has a meaning: a majority of its electors. [The design](recovery-without-guessing.md) has the rules and the model.

## Choices

| Question | Taken | Rejected, and why |
|---|---|---|
| Where is a promise stored? | It is the disks' binding to the new epoch, with a map that has no seats. | A new field beside the binding. Every path that hears a log would have needed a second check, and the store a new format. |
| Who stops the old voter? | The server's shell, before the promise is answered. The promise then describes the table on the disk. | Leaving it until the successor's map arrives. A promiser that is cut off just then keeps the old log's majority alive. Asking the running voter for its index, as before, also named entries that its last checkpoint lacked. |
| How does the shell know an old voter at a restart? | By its seat, which is below the epoch's lowest. | Opening its table to read the founding. |
| How is the core written? | As `async` functions that the caller polls by hand, with `now` and the answers. | An enum of states. There are about twenty, with loops around most. |
| How does it reach the successor? | By the voters' addresses, and each step names its log. | Through the client's attachment, which may find the old log behind a cut. The old command made three clients for that. |
| A successor that is found half inherited | It is replaced. | Resuming it. Nothing says which catalogue it was being given. |
| Who refuses a disk that is lost for ever? | The log, by a catalogue entry. | The server, by a field of the map. That would also cover disks which no catalogue lists, but a live log needs the entry anyway. |
| May both sides of a cut go on with no majority? | No. Only the side that reaches most machines does, as before. | Dropping that check, since the model assumes it. It costs 25 lines. |

## One stolen server key

"The longest catalogue" is one server's word. So the command reads three of that epoch, and takes under each number what most of them have. An order that only one has needs a valid signature.
The firm length is the second highest that is claimed, since a lower one only asks for more votes. A liar can still add listings at the end, and so hide a missing disk.

A claim to a later epoch needs an admin's signature or a second server. An unsigned one may raise the next count by one, because an honest server can stop between binding its disks and saving the signature.

## Wrong guesses

- The nonce's high bit, set on the larger side of a cut, seemed needless once a minority cannot win. But a minority with the authority's key can, and its servers could then never join the majority's log of the same count. The bit now says that the election had a majority.
- Steps first named no log. Two commands that choose the same founder would then have put one catalogue's pages into the other's successor.
- We expected the witnesses of mounts to go with the rest of the guessing, since an empty folder lacks the disk's name. An old copy of the store beneath the mount point has that name.

## Costs

With too few votes and no `--lost`, the old command founded a shut log, which served and healed the chunks that it found. The new one founds nothing, and readers ask the holders.
Below ten servers every one must answer or be named.
[A review](../runs/breaking-the-election.md) found five more bugs, and lists what is open.

## `salvage`

It opens a store as a server does on a read-only file system, so it reads every format and searches the segments if the index is damaged.
`put` refuses the hidden parts of large files, and would wrap a manifest in another. So `--put-back` writes plain chunks from the list.
