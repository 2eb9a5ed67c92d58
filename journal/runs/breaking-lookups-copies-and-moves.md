# Breaking fetched rows, resumed copies, moves and surveys

A review of 6f12decd, 72a135d5, 6bab34d3, 72b679cf, 80b38beb, cf81fa50, 7a884716 and 91cb8ec6, by reading, in the voter's test rig and on real processes.
All builds had debug assertions, so a row that was not fetched would have panicked.

## Found

| Bug | How it showed | Fix |
|---|---|---|
| A voter that installed a snapshot still kept its checkpoints from before. As leader, it resumed a newcomer's copy across the hole. | In the rig the new voter had 61,036 rows of 61,067. One of six delays before the change of leader hit the window. | 01ee08c1 |
| The healer fetched 1,024 records ahead, however many runs each lay in. The caches started afresh before the first had all its rows. | On 7 real servers with IDs 110 folders deep, none of 1,468 copies was rebuilt in 30 s. Now all of 1,743 are in 10 s. | a201db8e |
| A survey judged by the map of its start, so it took copies on newer servers for lost. | In the rig `status` counted 996 sound chunks as having no copy. | c0dc0df7 |

The message of a201db8e names a depth of 20. That came from counting rows, and real servers did heal at that depth.

## Held

- 13 seeds of 30 s in the rig, with rival bytes for flat, ordered, scattered and deep IDs, pins, retirements, moves, late lookups, restarts and cuts.
  No ID was bound twice, nothing panicked, the moves came to rest, and the five tables ended equal row for row.
- 8 real servers took 27,000 files with random or deep names, while one was killed, a voter wiped and two leaders killed.
  The 19,000 that were not retired read back equal through listed reads, and the retired run said so.
- A wrong guess: that no move would hold after `recover`, which raises generations. Each reported copy rewrites its record, so they do.

## Only read

The store's trimming against writers and crashes, levelling by space, listed reads of forged or foreign records, and resumed copies of upgraded tables.
A backlog that overflows ran only with the rig's bound of 64, not with 131,072 chunks.
