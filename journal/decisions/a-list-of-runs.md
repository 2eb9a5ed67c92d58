# Two ways to cast better doubt, as tried in the model

Neither is built. Both were tried in a copy of `lab/recovery-model`, with 20,000 histories in which the operator may declare any silent minority lost.

## A list of runs

A run whose every copy and record lay on lost disks looks new. That was called impossible to mend, but only because the other disks are told nothing of it.

| At a run's first commit | Histories that lose a whole run unnoticed |
|---|---|
| Nothing happens, as today | 1,170 |
| The catalogue gets an entry, and ingest goes on. Nine in ten spread at once | 74 |
| Ingest waits until that entry is firm | 0 |

The second row had one history with two contents, in which a replaced log went on behind a cut.

So the second is worth building. What stands in the way is that the depth of a run is chosen only at `recover`. First folders alone serve only the default depth.
Deeper ones have no bound, since some writers make a folder for each frame, and each entry costs a sync on every disk. First folders cost as much as one seal for each run, and let any writer grow the catalogue.

## A fenced server whose copies were all rebuilt

Such a server stays listed, so one of them leaves every run doubtful after a `recover`. In the trial an entry says that its disks hide nothing, once no chunk needs them and nothing is doubtful. It keeps its vote.

| On its return it takes copies | Such entries | Histories with a broken promise |
|---|---|---|
| at once | 2,231 | 1, with `not-found` |
| once a new listing is firm | 2,228 | 0 |

So the second is safe. It costs one more state of a listing, and a returning server takes no copy while half the electors are away.
