# An identity for each founding

**Problem.** After all five voters lost their folders, running `init` again made a log that knew no chunk. The other servers accepted it, because the cluster's ID is
in its files and had not changed. `get` said `not-found` for chunks that they held. At its next fence each server claimed its copies again, the lone claims expired,
and it deleted them.

Two things were wrong, and each is mended by itself: a server could not tell two logs apart, and it took "I have no record" for a release.

## Where the identity comes from

| Option | Weakness |
|---|---|
| A field of `cluster.toml` | A second `init` reads the same file. |
| Drawn by `init` | `init` runs on five machines that do not talk, so they would draw five. |
| `init` asks the servers first, and refuses | It helps only while the servers run and can be reached. It protects nothing at the moment of deleting. We added it afterwards, to catch the slip early. |
| **Drawn by the first leader, as the log's first command** | The log serves nobody for one more commit, once in its life. |

A log that already has registered servers when it meets that command is from an older release. It takes the fixed identity 0, which is also what a
registered disk with no identity assumes. A new log never draws 0, so old disks are protected from a second `init` too.

## Where it is checked

We first planned a field in every registration and claim. That changes the format of the log, and leaves each other message to be thought about.
Instead the identity is part of the map. A voter sends its map before anything else, and a node hangs up on a map that does not continue its own. That one
check covers outcomes, advice, seats and clients' answers alike.

A server with disks of two lineages refuses to start. Leaving one out would have started the rebuilding of a whole disk because of a mistake in a file.

## What the new log may say

A new client has no identity to compare, so it would believe the new log's `not-found`. The voter therefore records each server that shows another founding, and
while there is one it answers `unavailable` for unknown IDs and for listings. It still takes writes. Otherwise one forgotten machine from a test
installation, switched on a month later, would stop a facility's ingest.

That left the time before the first such server's call, and let a second founding change IDs. A new log now [waits for its servers](../bugs/recovery/bug-22-second-init-changes-a-chunk.md).

## No record is not a release

`Expired`, `Conflict` and `Retired` name no other holder of the bytes. Before it acts on one, the server now reads the copy's mark from its index, and keeps a copy
that is marked committed. That costs one lookup, on a path that only abandoned and conflicting writes take. It also protects against a log of the *right* founding that
has lost commits, as after a wrong `--trust-disk`.
