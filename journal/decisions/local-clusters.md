# Clusters on one machine

`dev`, `demo` and `bench` all run real processes. The figures below come from a shared 32-core
machine with a load average of 15 to 70, so they show orders of magnitude only.

## A bridge that snoops at once

A new Linux bridge floods multicast to every port until its querier has settled. A benchmark started
before then delivers every chunk to every server, and measures something else without saying so.

The wait turned out to be one `mcast_query_response_interval`, read at the moment when the querier
is switched on. Time until a packet to an unjoined group no longer reached a bystander:

| Interval, set before the querier starts | Flooding ended after |
|---|---|
| 10 s (the default) | 9.74 s |
| 0.1 s | 0.011 s, counted from when the ports were ready |

We shorten it, and still send that probe before any server starts, since another kernel may differ.
`dev up --fabric multicast` with 12 servers took 1.3 s; on the relay, 0.6 s.

## Namespaces without names

`ip netns add` leaves mounts that outlive a killed benchmark. Instead one process holds every
namespace open, and others enter through `/proc/PID/fd/N`. When it dies the kernel removes them all.
The price: ports are made up front, so a `dev` cluster has room for 32 more servers and no others.

A partition moves ports to a second bridge. Dropping by `tc` would also give one-way cuts and loss,
but the kernel at hand had neither `act_gact` nor `netem`. Those faults are errors on this fabric.

## No clashes of ports

Probing for free ports races with other clusters, and says nothing of one that is down for now. Each
cluster takes a random address in 127.0.0.0/8 and fixed ports below the ephemeral range instead. Two
clusters clash once in 16 million (arithmetic). 600 servers on tmpfs took writes 2.1 s after `dev up`.

## Dying with the parent

`PR_SET_PDEATHSIG` fires when the parent *thread* ends, so children start from one thread that never
does. A pipe that children watch would not serve, as a paused child reads nothing. Neither removes
gigabytes of data after SIGKILL: a janitor process does, when its pipe from the benchmark closes.

A killed writer must not take its history with it, or the checker would find chunks that nobody wrote.
So `kill` aimed at a client drops the client and its tasks inside a process that lives on. `pause` is
a real SIGSTOP, which is why each host has a process.

## A disk as it was 5 s ago

A consistent copy needs the server frozen, and a frozen leader is a fault of its own. So the folder
is copied live, and only files that changed meanwhile are copied again during the freeze.

The first version was wrong twice. A rollback's target is drawn when it fires, so for `leader` it
copied all five voters; and its second pass truncated and rewrote whole segment files. In chaos.toml
the rollback due at 46 s was done at 57.5 s, and held up the schedule. Now `leader` means the leader
when the copy is made, and the second pass writes only pieces that differ. With about 80 MB on the
leader (arithmetic), a rollback due at 13 s was done at 13.1 s, and the run had one election, so the
freeze caused none. `random:K` still copies every server, and can make a large run's faults late.

## Waiting no longer than healing takes

A fixed sleep before the audit is either slow or flaky. After faults, every server is asked to scrub,
which ends only when it has also claimed again what it must. Then the log must show nothing short
and no claim pending for 0.4 s. Restarting servers before the audit would be simpler, but would hide
copies that only a restart frees.

## What the end-to-end tests found

With `disk_full all`, a put answered `no-majority` instead of `busy`. The store stops 128 MiB short
of a full disk to leave the voter room, but when something else takes that room, each voter stopped
at its next checkpoint, within about 2 s. Now the log keeps 256 KiB allocated ahead, and a checkpoint
that finds no room is put off while the voter carries on; a leader in that state hands over. A voter
still stops when its reserve is used up, or when its table fails for good.
