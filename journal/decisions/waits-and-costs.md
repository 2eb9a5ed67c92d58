# Waits and costs that safety brings

Each of these came with the fix of a loss or a wrong answer. [The operator's page](../../docs/operate/availability.md) has those that need a person.

## During `recover`

| After | Writes wait for | Or an operator runs |
|---|---|---|
| [`recover`](../../docs/operate/disasters.md#recover) | every server and disk, and room for three voters; so do retries and `retire` | `chunkcast recover --lost` |
| `recover --lost`, in [older runs](../../docs/operate/disasters.md#doubtful-runs) | the missing disks | `chunkcast recover --reopen` |
| `recover`, if a server [recalls a mount](../bugs/recovery/bug-04-late-mount.md) that another runs without | that disk; so does healing | `chunkcast recover --lost server:N/disk:D` |
| `recover`, if a late server [recalls the disks](../bugs/recovery/bug-rival-beats-an-unmounted-disk.md) of one that is off, and no other did | that server; so do healing and reads of last copies | `chunkcast recover --lost` |

- A run in which no server has a copy takes writes and gives reads, listings and `not-found` [within seconds](../../docs/internals/placement.md#new-runs-during-a-recovery) of its first write, once every server runs or is declared lost. Other runs, IDs with no slash and `follow` wait until every copy is reported.
  So does healing, in new runs too.
- A chunk with one copy left is [readable only once the servers in touch have reported](../bugs/security/bug-lies-to-a-successor.md).
  If that copy has yet to earn its receipt, it is read and healed only once all other servers have reported too, or are declared lost.
- A disk that is full during `recover` [may keep its copies' old placements](../bugs/recovery/bug-full-disk-after-a-retirement-holds-up-recover.md), and gives those in a minority.
- A log that was recovered with [room for only three voters](../bugs/recovery/bug-full-disks-leave-too-few-voters.md) needs all three, as does one of three servers that [gains a full fourth](../bugs/consensus/bug-fourth-vote-is-not-given-back.md).
- `drain --wait` [exits 4](../bugs/recovery/bug-drained-before-its-report.md) for a server that has been off since before a recovery or a power cut of all voters.

## Voters

- While one of four voters [is given a new seat](../bugs/consensus/bug-reseating-leaves-two-a-majority.md), writes and reads of the log need all three others. If one of those is lost meanwhile, it takes `recover`.
- A new leader that finds six healthy seats [waits 11 s](../bugs/consensus/bug-new-leader-unseats-a-healthy-voter.md) before it removes one.
- While a voter is away, each of the others keeps up to 1 GiB more of the log, in memory and on disk.
- A receipt [counts for nothing while a majority is in reach](../bugs/security/bug-receipt-overrules-the-living.md), so a reader whose voters are slow needs a second server's word.
- A client with a refused key [says `no-majority`](../bugs/security/bug-67-stranger-at-a-voters-address.md), not `denied`, while most voters are down.
- Three voters that return from a power cut together always cost an election.
- With no leader, and for 3 s after a voter falls silent, `status` calls the servers that it does not hear [`unknown`](../bugs/consensus/bug-untrue-words-with-no-leader.md). Python's `Status` has them in neither list.
- Writers [hold back while proofs of a majority come late](../bugs/consensus/bug-77-starved-host-says-no-majority.md), and take some seconds to regain their full window.
  If a cut comes while those proofs are late, the writes of its first 1.7 s [can end as `busy`](../bugs/consensus/bug-busy-in-a-slow-minority.md), and not as `no-majority`.
- An idle voter [writes its counts](../bugs/consensus/bug-resumed-voter.md) to its note in `/dev/shm` about 100 times a second, and syncs them to its disk about 30 times a second.

## Servers and disks

- The first write or rebuilt copy on an unusual set of servers waits for two more commits and an fsync. It needs working disks on three servers of one group in three racks, or on three voters' servers, for each of which half of its rack, and three servers at least, can stand in.
- A write with only two living holders fails.
- A server reads the head of each segment file before it takes writes: about 6 s for 5.8 TB on an SSD, by arithmetic. It also reads its whole index, and every record's header if that index is damaged.
- A server [ends](../bugs/network/bug-server-gets-new-address.md) once its address has been gone for 10 s, so it needs its supervisor to come back.
- A server starts anew by itself, once, if [only the log remembers a disk](../bugs/recovery/bug-04-late-mount.md) that is not mounted.
- A new disk that is mounted in another way than the old one, such as a subvolume or another folder of a container's host, needs the operator's word. So does a lost `voter_data` disk that gets no successor, before `recover` can seat a voter there.
- To move a store off its disk, move the whole data folder as it was at the last stop, or the server [waits for the mount](../bugs/recovery/bug-04-late-mount.md).
- If a disk hangs and no other server can take the chunk, a write [tries again ever more rarely](../bugs/storage/bug-write-never-ends-on-a-very-slow-disk.md), down to once in 240 s.
- A disk with no journal page left that restarts just after it has [deleted retired runs' segments](../bugs/storage/bug-full-disk-keeps-shared-segments.md#cost) claims all its copies anew.

## Clients

- `put` [refuses a file that is open for writing](../bugs/interfaces/bug-paused-writer.md), and takes at least 2 s if it cannot tell, as over NFS or on overlayfs, however old the file is. The files of a folder share that wait, for which `put` [reads them once more](../bugs/interfaces/bug-mapped-writer-gets-no-wait.md#cost). Python's `upload` waits 2 s for each such file, so call it from several threads. A remote file's second reading [goes past the cache](../bugs/interfaces/bug-cache-hides-a-remote-writer.md).
- A large file with no run [has each part pinned by a small chunk, and looked up twice,](../bugs/interfaces/bug-part-retired-during-its-upload.md) at the end of its upload. If the upload dies just then, its parts cannot be freed until its ID holds a file, or is retired in a full cluster.
- In a container, a receiver needs Linux 5.9 to [let go of the detector when it is killed beside a hung disk](../bugs/interfaces/bug-killed-receiver-keeps-its-share.md). On an older kernel it warns there, and must be ended with SIGTERM.
