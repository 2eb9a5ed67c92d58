# Seven voters in a large cluster

## The problem

A commit is on three of five disks, and two may be old, so after a power cut all five voters must answer. In ten racks, every second rack has a voter.

## Options

| Voters | A commit is on | May stay off after a power cut | |
|---|---|---|---|
| 5 | 3 | none | |
| 6 | 4 | 1 | An even cut leaves no majority, and a commit waits for three followers of five |
| **7** | 4 | 1 | Chosen, from 40 servers on. It also survives three dead voters |
| 9 | 5 | 2 | Four more copies of the table. Not measured |

The rule for covers is unchanged: it already counted for any number of seats. In five racks a cluster keeps five, which survive the loss of any two racks there, as seven would not. With fewer than seven racks some rack has two voters, and if that one stays off it takes `resume`.
Forty is a judgement: from there on under a fifth of the servers vote. `seats` in the cluster file overrides it.

Workloads that pause `voters:3` to take the majority away took nothing away from seven, which one test of overload noticed. Such workloads now keep five unless they set `cluster.seats`.

## What the model says

| Disks of seven voters | Terms | States | |
|---|---|---|---|
| One empty, one old | 3 | 339,579 | Holds, and fails if an empty folder excuses more silent voters |
| Two old | 2 | 5.0 million | Holds |
| Two old, and a third voter off | 3 | 1.2 million | Holds, and a leader follows |

With two old disks, the two gather their reports in turn. Without that limit the second search did not finish in 150 s. With it, three terms and nobody off did not in 90 s. Changes of seats beyond six are not searched.

## Cost

| | Five | Seven |
|---|---|---|
| `lone-write.toml` on 40 servers, simulated: median, and p99 | 3.17 ms, 3.55 | 3.29 ms, 3.73 |
| `bench-log` with 34 and 35 servers, decisions a second, two runs each | 52,500 and 52,400 | 40,400 and 43,100 |

`bench-log` ran as a debug build with all voters on the same four cores, so its loss of a fifth shows the processor time of all voters together. What a leader on its own machine loses was not measured.
