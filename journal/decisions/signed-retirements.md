# Signed retirements, without limit

**Problems.** One server's key could delete any run in two ways: a voter could forward a batch with a `Retire` in it, and any server could hand a peer a map that called the run
retired. And the retired names were all in the map, which is sent whole, saved whole by every server at each change, and copied into every checkpoint. They were
limited to 4 MiB. A facility that retires a run a second has 31 million names a year, and would have reached that limit in under three days.

The figures here are arithmetic, unless they say otherwise.

## Who verifies

The admin signs the cluster's ID and the name with the key of the certificate that it already has, so no key file changed.

| Option for the voters | Weakness |
|---|---|
| Every voter verifies as it applies the entry | Keys can be replaced. A voter that replays its log under new keys would reject what the others accepted, and the state machines would part. |
| The leader decodes every forwarded batch, to look for retirements | It decodes every claim a second time, on the thread that limits small writes. |
| **A retirement counts only in an entry whose first byte says that the leader verified it** | A thief who poses as the leader is not stopped by the voters. |

The leader writes that byte itself, so a forwarded batch cannot have it, and claims pay nothing. The remaining weakness is why the server that deletes verifies again.

## Where the set lives

| Option | Weakness |
|---|---|
| In the map, with only changes sent | Every node holds 31 million names a year, and every new client downloads them. |
| Only in the voters' table; each server asks about the runs that it holds | A scan of the whole index at every start. And once the voters' disks are lost, nobody knows what was retired. |
| **In the voters' table, numbered; each server reads on from a cursor, and appends to a file** | About 90 bytes a retirement on every disk: 3 GB a year at one a second. A new server reads the whole history, in the background. |

We nearly chose the second, which needs no cursor. `recover` decided it.

- The rule asks the table about each prefix of an ID, through a cache of 16,384 names. The ledger holds one counter.
- A certificate is about 400 bytes and a signature 64, so the table and the file each store a certificate only once.
- A server looks in its index first, and verifies only if it has a copy. It handles one retirement for each disk job, so a backlog never holds its thread.
- The cursor never passes a retirement that failed verification while copies remain. A restart thus finds and reports them again, with no further state.
- Clients no longer know the set. A writer hears `Retired` as a verdict, after it has sent the chunk. A client with no majority can no longer say `retired`.

## Upgrading

The first plan numbered the old names, in sorted order, as each voter loaded its checkpoint. Voters' checkpoints are at different indexes, so they would have numbered
them differently. The names now wait for the entry that gives the log its identity, at which all agree. They have no signature, so a server that still has such
copies keeps and reports them.

## Names that do not exist

`retire frame.raw` used to retire the empty run `frame.raw/` and report success. Now a voter looks for a chunk first, with a majority's word, and answers `not-found`.
A chunk that belongs to no run can be retired by its ID. One that belongs to a run cannot, because a store frees space by whole runs.
