# Following the disaster page under load

Somebody who wrote none of the new recovery followed [the operator's page](../../docs/operate/disasters.md) on real processes, and checked a record of the clients' calls.
The implementation was read only to trace a breach. The runs used debug builds on three cores of an overloaded machine, so they say nothing about speed.

## The method

Servers ran in network namespaces with multicast, each on its own ext4 image, and a power cut dropped what was not synced. Four client processes wrote plain chunks with rival contents,
large files, series and S3 objects. They also followed, worked in groups, sealed, archived, evicted, retired, set quotas and revoked keys. At the end a fresh client read everything back,
and the disks were searched. The load and the checker come from an earlier independent check, and are not in this repository.

| Promise | Rules |
|---|---|
| An acknowledged chunk is on three disks, has one content, and is never `not-found` | as before, but for given-up IDs |
| Listings, followers, groups, series and counts miss nothing | likewise |
| Seals, retirements, evictions, quotas and revocations outlast a recovery | as before |
| A minority takes no write and denies nothing | as before |
| A doubtful run denies nothing and takes no new ID, and a closed run takes none | new |
| A new run takes writes, and a known chunk is read, during the doubt | new, and only printed, since they depend on time |
| Each step ends as the page says, and a returned or salvaged disk brings its chunks back | new |

**What changed in the checker.** An ID counts as given up from the start of a decision, if the missing disks' own bytes show three copies of it, or if it was withheld and never acknowledged.
It is excused until it is seen again, and has one content before the decision and one after. A series' frames, a large file and S3's locks go with any hidden chunk of theirs, which is coarser than the truth.
`sealed` is allowed between `--adopt` and `--reopen`, and a quota's use is not compared while it is called unknown.
After finds 2 and 4, the checker also allows what the page now says of archived runs and of old records.
The changed and new rules caught 27 planted lies. One lie was first missed, since it dropped an acknowledgement that a recovery made the group repeat; it was moved to after the recovery.

## The runs

| Faults | Servers | Calls | Result |
|---|---|---|---|
| Three voters' servers destroyed, `--reopen`, `salvage` | 9 | 14,728 | kept |
| The same with no majority | 6 | 16,815 | kept |
| Three servers return before a decision, and three after `--adopt` | 9 | 29,577 | finds 1 and 2 |
| The same, with find 1 mended | 9 | 30,360 | find 2 |
| Only the return after `--adopt`, likewise | 9 | 22,599 | kept |
| Voters' folders put back; then half the disks gone under a live log | 8 | 33,177 | kept, but for a quota's use, whose state the load did not record yet |
| `--run-depth 2`; `recover` killed three times; two recoveries in a row | 9 | 45,424 | the same, and a group that could not drain, by find 3 |
| The same, with the withheld IDs given up | 9 | 35,420 | kept |
| Voters' folders put back; then three destroyed with no majority | 6 | 33,251 | kept |
| Five recoveries of lost logs, a power cut and a kill | 8 | 16,105 | kept |
| Seven wiped, old, rebooted or drained disks | 8 | 21,364 | kept |
| Twelve kills, restarts, pauses and cuts, in two runs | 8 | 37,634 | kept |
| Both kinds of return again, with finds 1 and 2 mended | 9 | 30,538 | kept, once the checker let a listing name the archive as a lost chunk's holder |

## Finds

1. **`salvage --put-back` passed over the chunks that it is for, and exited 0.** A server that returns after a decision marks its given-up copies as superseded, and `salvage` took that for no mark.
   Of 94 copies on one server it put back 10, and called the others "never marked committed". An operator who then discarded them would have lost acknowledged chunks.
   They now go to `given-up/`, and are put back after the others. `scripts/repro/placement/salvage-skips-given-up-chunks` failed before.
2. **After a decision, `ls` left out chunks of an archived run that `get` read from the archive.** [That is mended](breaking-doubtful-runs.md). Followers, groups and counts get such chunks only with the eviction.
3. **Withheld IDs outlast the return of every disk,** if their copies differ or lie under a quota. Thirteen did, and each stopped every listing, follower and group above it.
   That is by design, but the page said that the doubt ends by itself.
4. **A reader with a record from before the decision reads a given-up chunk** from a server that has returned. It gets the bytes that its record names.

The page now says these too:

- With no leader, `status` calls running servers `unknown`. It says `chunks-unavailable` in place of `doubtful` if both hold, and still asks for disks that are lost for ever.
- The report names only eight doubtful runs, and `--json` has all.
- `--run-depth` was explained only after the step at which it is too late.
- `--adopt mx/run7` also gave up and closed `mx/run70/`.
- Chunks that a voter knew stay `unavailable` after a decision, and the page named no way out but writing them again.
- The steps of `salvage` ended with a stopped server, and did not mention `discard`.

Still unmended, and harmless to data: `stage` calls a closed run `open`, and `--reopen` of a prefix with nothing under it says "Reopened".

## Not explained

With the first binary, nine or more idle group workers in one client all got `busy` a second after joining, on a calm cluster, in every such run.
That binary was some minutes older than the wheel. No later pair showed it, nor did 3e015efd, nor the same pair on loopback. Guesses that came to nothing: a bound on a client's open calls, and starved reader threads.
