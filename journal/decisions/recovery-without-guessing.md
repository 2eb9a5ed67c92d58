# Recovery without guessing

## The problem

At 3e015efd the known issues had about twenty losses and wrong answers around `recover`, and many of the newest came from fixes to older ones. They had two causes.

- A member or an order was acknowledged when three voters had it. Those three disks are exactly what a disaster takes, so `recover` had to guess both.
- A successor freed every name that it did not know. So each server that returned late brought a rival history, and the rules for merging those never converged.

## The options

| Option | Result | |
|---|---|---|
| Go on patching | A model of those rules denied a chunk in a tenth of its histories with a true `--lost`, and a quarter with any | Rejected |
| Ship the whole log to most servers | Waiting for it slows every write, and a late copy lacks the tail that matters | Rejected |
| A catalogue that also lists every folder | It is clean in the model. But Zarr gives each chunk a folder, so at 10,000 a second the catalogue takes 86 GB a day on every disk | Rejected |
| End a power cut with two thirds of the servers | 1,855 of 200,000 histories denied a chunk, and 4,862 with whole disks restored | Rejected |
| **A catalogue of members and orders, an election, and doubt by evidence** | Below | Chosen |

The chosen design has three parts, each with its own entry: [the catalogue](catalogue.md), [the election](recovery-election.md) and [doubtful runs](doubtful-runs.md).

## What changes when no folders are listed

The catalogue's list of folders did two jobs. It said which runs were doubtful, and it dated each run, so that marks from an earlier life of the run proved nothing.

- **Doubt now comes from evidence:** any copy, record or order that recovery finds. What is left is a run whose every copy and record lay on disks that the operator declared lost. Nothing can tell that from a run that never was.
- **Orders do the dating.** A seal, `--adopt` and `--reopen` each void the marks of earlier logs beneath them. A run can be sealed only when nothing in it is doubtful, so every chunk that counts has been marked anew by then.

## The model

`lab/recovery-model` plays histories of 150 steps on 5 to 20 servers. It picks on the servers that know most, so its counts are no rates. Each row has 500,000 histories.

| The operator declares lost | Backups bring back | Promises broken | No trace left | Run wholly lost | Majority lost | A replaced log denies a chunk |
|---|---|---|---|---|---|---|
| Nothing | voters' folders | 0 | 284 | 0 | 0 | 39 |
| Any silent minority | voters' folders | 0 | 281 | 2,445 | 0 | 156 |
| Any silent disks | voters' folders | 0 | 263 | 34,165 | 11,245 | 1,723 |
| Nothing | their stores too | 0 | 19,767 | 0 | 0 | 3,642 |
| Any silent minority | their stores too | 0 | 19,779 | 5,603 | 0 | 3,757 |

The last four columns are the stated limits. In the last two rows an election needs all servers, or so many that the silent ones and the voters together are at most half. Without that rule an order is undone within 4 histories.
The product lets `--lost` override it, since a small cluster could otherwise never be recovered. That takes the operator's word that no store has gone back.

Leaving out any one of 18 rules breaks a promise, after 4 to 97,103 histories.

### What it found in our drafts

| Draft | What went wrong | Rule |
|---|---|---|
| `--reopen` takes effect when it is committed | It undid a closing, a write was acknowledged, and the next recovery had only the closing. One history in 4,000 | No decision counts until it is firm |
| Of two marks for one ID, the newer wins | An old log behind a cut marked a rival. Its holder reported first to the next recovery, and an acknowledged ID read as the rival until the newer mark came. One history in 97,000 | Marks from before the inherited catalogue wait for all newer ones |

### Our wrong guesses

- We first counted an old log that writes on among servers declared lost as a breach. It is the operator's false word, and the model now files it so. It does that by what is on the disks, and not by what the log has concluded.
- We expected to need a new epoch at each power cut, as the design with a partial roll call did. With every server answering, no history needs one.

The model has no inner runs, generations, quotas or series, and one disk for each server.

## The simulator

`chunkcast sim --disasters` runs the real cores and the real `recover`. The command is an `async` function over a small core of questions and timers, so the simulator polls the very code that the operator runs.

A seed takes about a second. Each of four planted flaws shows within 40 seeds: an order that waits for no majority, the shortest catalogue winning, `--lost` ending the doubt, and old marks counting.

Of seeds 100,000 to 109,999, 9,999 passed, with 37,607 recoveries, 250,454 chunks and 31,173 orders. That took 478 s on 24 cores. The other showed the last fault below, and passes since its mend.

### What it found

| Seeds until it showed | Fault | Mend |
|---|---|---|
| 25 | A server that had joined 200 ms before the log was lost was only in the catalogue. The census never asked it, and called it silent for ever | The census asks the catalogue's servers |
| 4 | `recover` never ended while a roll call awaited servers that were barred | It exits 4 |
| 160 | A server with two unmarked rivals of one ID claimed them in turn without end, so its report never ended | Each is claimed once |
| 1,806 | `recover` waited for ever for a running server with one barred disk | It says that the disk is barred |
| 2,148 | A lone voter took its restored folder for proven, and confirmed the records of a run that was retired since | It calls the roll, like any voters that cannot vouch for each other |
| 8,146 | A founder lost power before it had saved the successor's map. The request that makes all servers follow was then news to it, so it founded the log again, empty. Every inherited order was lost | The founder is not sent that request |

### Where the simulation was wrong

- **The first stories were too tame.** With events drawn independently, one planted flaw took over 100 seeds, and another had not shown when we stopped the search. Two events now aim: one loses just the three holders of a chunk, and one leaves an order with three voters.
- **A count of recoveries does not name a log.** A recovery with no majority can reuse the count of the log that it loses. The judge took the two for one, and reported three false breaches. It now numbers logs as they are founded.
- **An unconfirmed lookup is no record.** A log that waits for its roll call says that its answers are unconfirmed, and the judge had ignored that.
- **The limit of a wholly lost run lasts.** A kept table can know a run whose copies are all lost. When the next recovery has no table, that run looks new, with no further `--lost`. Only a catalogue of runs could remember it. The judge excuses that only for a run that was wholly lost before, and a record with no copy only after a decision.
- The operator sometimes gave up every disk, or kept a barred one. No command can help then, so the stories avoid both.
