# New runs take writes during `recover`

## The problem

A successor took no unknown ID until every server had read and reported every copy. A campus server holds 425 TB, so that is ten hours at the least, and the detectors cannot wait.

## Options

| | Time to the first write | |
|---|---|---|
| Report from the index, and verify later | Hours: 30 billion claims pass through the log | Not built |
| Each server first lists all its runs | A seek for each run, and the log must hold the list | Not built. Every file in parts may be a run |
| Writers ask every server about each ID, as they do foreign ones | At once | Not built. A message to each server for each write, and the log could not check it |
| **The log asks about a run when it has refused a write there** | Two ticks and a seek on each disk, whatever is stored | Chosen |

## Why it is safe

An ID is refused because a copy of it may be unreported. A server that has nothing under a prefix has, for those IDs, finished its report. So a run opens on the conditions on which the log does:
every server has answered or is declared lost, no disk is missing or in dispute, nobody knows of further servers, the count is not in doubt, and four vote. Three things that the end of a recovery implied had to follow:

- Each server answers only after handing over its retirements. Those of servers that are declared lost are void from then on, and none deletes a new run's chunks.
- Writers distrust a shut log, as another may be live. None can be once a run has opened, so they then take its word, for retries too.
- The refused write has itself left copies in the run. A server passes over unmarked ones that came after it changed to the successor.

## Measured

`scripts/repro/recovery/new-run-waits-for-recover` delays each of one server's reads by 60 ms, so that its report takes about a minute. Before, a write was still refused after 41 s.
Now it is acknowledged 4.7 s after `recover` began, in a debug build, while an unreported ID still takes no other bytes. Nothing larger was tried.

## What still waits

`follow` and healing, in a new run too. So does a run that was being written when the log was lost, until its holders have reported.
Listings and `not-found` [waited at first](../bugs/recovery/bug-series-stalls-in-a-new-run.md). One writer then opened only 25 runs a second.
