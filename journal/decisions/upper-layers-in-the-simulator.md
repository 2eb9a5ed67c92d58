# The upper layers in the simulator

**Problem.** Two thirds of the recent bugs lay in files, series, groups and `tier`. The simulator could not reach them, because `Client::connect`
binds sockets and starts a thread. So each fix added a test on real processes and real clocks, and any stall of the machine could fail it.

## The seam

`Client` gives commands to a `Link`, which is the driver's `Handle` or a channel to the simulator. `Client::simulated` returns the client and the
`Port` at that channel's other end. The layers above had five other ties to the machine:

| Tie | Now |
|---|---|
| `std::time::Instant` | Tokio's, which is the same clock unless a runtime is paused. Public calls take either. |
| `rand::rng()`, for pauses and a worker's name | `Client::draw`, whose generator is seeded by the system or by the simulator. |
| `select!`, which polls in a random order | It is `biased`. Seeding Tokio needs `--cfg tokio_unstable`. |
| Threads of a group's member, a follower's retries and a series' writer | `Client::run_apart` makes the first two tasks. The simulator calls `Writer::turn` in place of the writer's two. |
| The archive's blocking threads and its own runtime | While a `chunkcast_archive::Simulation` lives, a call to a folder sleeps on the caller's runtime and then runs there. |

**One runtime for each process,** not one for all. A kill then drops a runtime, with every task that the layers have spawned, and a pause leaves one
unpolled, so its timers fire late as a real process's do. With one runtime, neither could reach those tasks. Polling by hand, as the disasters do with
`Recovery`, would have needed a timer and a spawner of our own throughout five crates. Only the first design was built.

**The cost.** A real client gains one match for each command, and takes a lock for each random pause. A build with the `lab` feature has Tokio's
`test-util`, which adds a check to each reading of its clock and a lock to its timer. The wheel, the C library and a build without `lab` do not. None of this was measured.

## What went wrong

The first version did not replay: two runs of seed 0 had the same counts and different moments. I suspected the order of a hash map. The logs
differed first in an order to archive, which names the place, and the place was a temporary folder with a random name. Times drifted apart 1.6 s later.
Now the log sees `/archive` and no mount point, and the `Simulation` maps that to the temporary folder. With that alone, seeds replay.

## Evidence

Three planted flaws are each caught: a `tier` that ignores holds, an eviction that does not read the archive, and a worker that acknowledges what it has only read.
Seeds 0 to 333 pass, at about two core-seconds each on a busy machine. The last 310 of them had 1,715 faults, 19,273 acknowledged files and frames, 94,129 reads and 263 redeliveries.
They have found no bug in the product.

The archive is damaged only while no eviction can be under way. Damage between `tier`'s reading and its order would lose a file in any system.

## Next

- No real test has moved or been deleted. Each may go only when a seed or a scripted successor fails with its fix removed.
- The seeds draw no lost disk, hazard, `recover`, retirement or nested run, and most bugs of these layers needed one of those. The disasters' events and operator should join this family first.
- Simulated voters have no calendar, so commits are undated, and `tier`'s ageing by commit is not drawn. `tier` and its scrub still read the wall clock: the scrub is off in the seeds, and a survey's reading goes unused.
- A hold is judged only until the first fault of its writer, or the first cut of `tier`.
- A simulated client has no key file, so it cannot restrict keys or use a limited one.
- The receiver's cores still run only against their model of a cluster.

## What the seeds leave out

These seeds leave out lost disks, hazards, `recover`, retirement, nested runs, buckets, the scrub, the receiver, and the threads and blocking calls of a series' writer. Commits have no dates, so `tier` counts a run's age from its first survey of it or from its last hold.
