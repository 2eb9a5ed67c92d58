# Two empty or damaged voters need no operator

## The problem

After a power cut from which every server returned, all writes stopped for good if one voter's log had a bad byte, or two voters' folders were empty. The error told the operator to start servers that were running.
A damaged voter was a silent one, and a cover needs all five. Two empty ones leave three, and the rule kept one bad disk in hand for the voter that asks, though both were already accounted for.

## Options

| Rule | Two empty | Two empty and one old | |
|---|---|---|---|
| Wait, as before | stops | stops, and is safe | The operator's `--trust-disk` then ran the very risk that the wait avoided, with a weaker roll call |
| Go on, with the ordinary roll call | goes on | A wrong `not-found` | The model loses a commit. The roll call excuses two silent servers, and two holders may have lost their disks with the voters, so the third is excused. Built first: the test below fails on it |
| **Go on, and hear every server** | goes on | closes | Chosen. It costs nothing when every server returns |
| Voters collect the servers' positions before they elect | goes on | stops | Not built. A server talks to one voter, so this is a second roll call, without a log to count it in |
| Go on beside an empty folder while a voter is silent | | | The model loses a commit with one empty and one old disk |

A damaged folder counts as an empty one. Giving it the full roll call too would stop a cluster that has one damaged voter and one dead server, which is far likelier than a damaged voter beside two restored ones.

## The rule

A restarted voter with no cover goes on if no voter is silent, and those with logs are a majority, and all of them promise a higher term. Its doubt is then *grave*, travels as any doubt does, and makes the leader
add `CallEveryServer` to its `Begin`. The rule also lets three voters go on beside one empty folder. [consensus.md](../../docs/internals/consensus.md#empty-and-damaged-disks) has the table of mixes.

No table format changes: a roll call's boolean for each server became a third value.

Grave doubts were first told from others by their lowest bit. That changed the first entry of every log, and so every simulated history, and two tests of congestion then failed on open faults that their seeds
had happened to miss (seed 11000726, and 284 frames lost behind a slow leader). With a command of its own, a run without a grave doubt is as it was.

## What was given up

Three mixes used to stop, and now rest on the servers' evidence. All have more bad disks than are promised, and [were narrowed later](three-bad-disks.md).

- **Two empty and one or more old, of five; one empty and one old, of three.** A lost commit goes unnoticed only if no unfenced server knows of it. For an acknowledged chunk, all three holders must then have lost their
  disks, been rolled back, or be both slow and fenced in the old log or [unknown to it](../runs/power-cuts-with-bad-disks.md#what-stays-open), and no other server may have saved the position, which each does within a second. With no copy and no witness, the disks equal those of a
  cluster that never had the commit, so no rule that goes on can do better. `recover`, which the old stop led to, would have answered the same.
- **One damaged and two or more old.** It is now what one empty and two old always were: the ordinary roll call notices, late if the only witnesses are two silent servers.

## What the model says

| Disks of a power cut | States | |
|---|---|---|
| Two empty, three intact | 640,532 | nothing is lost, and a leader follows |
| One empty and two intact, of three | 960 | the same |
| Two empty, one old, two intact | 950,655 | a commit can be lost; every leader that lacks one asks all servers |
| Two empty, three old | 91,976 | the same |
| Two empty, one old, two that stayed up | 2,619 | the same, but only if the doubt travels with votes |

In these the restarts come at one moment. Three restarts of five voters at any moments did not finish in 150 s, and that search is not kept; the older searches with three and four voters do try empty disks at any moment.
The model leaves out the servers and the random skip of terms. The voter's tests have the roll call.

## Tests

The simulator no longer has an operator who vouches for disks, since no draw needs one.

`two_empty_voters_and_an_old_one_deny_no_chunk_while_one_server_knows_of_it`, `beside_two_empty_voters_the_log_opens_once_every_server_has_confirmed_it`, and on real processes the `after_a_power_cut_` tests of `old_disks.rs`.

## The rules in detail, as of 0.3.0

### Empty and damaged disks

A *damaged* folder has a log, seat or table that is corrupt, missing or gives `EIO`, `EUCLEAN` or `EBADMSG`, so that its voter cannot open or has stopped. Its server reports it as empty. A folder that is only full, locked or forbidden leaves its voter silent.
A running voter looks for missing files twice a second, and reads its log every hour and for `scrub`. If it could not start again, the leader replaces its seat.

With two empty folders of five, the other three go on once all of them have answered and promised a higher term. In general: no voter is silent, and those with logs are a majority.
Unless one of their disks is old, that majority has every commit. They cannot know that, so the log's [roll call](../../docs/internals/placement.md#a-log-that-went-back) then waits for `resume`, or with `copysets = true` for every server.
They first listen for 2 s, and ask any voter that speaks to them, since voters that joined after their disks' time may be starting too.

After a power cut of five voters:

| Empty or damaged | Old | Goes on by itself | Commits |
|---|---|---|---|
| 0 | 0 to 2 | yes, after the usual roll call | all kept |
| 1 | 0 or 1 | yes, after the usual roll call | all kept |
| 2 | 0 | only with `copysets`; else `resume` | all kept |
| 0; or 1 | 3 or more; or 2 or more | the same as above | May be lost. The log closes, unless only servers that the roll call did without know of them; then when one returns |
| 2 | 1 or more | only with `copysets`; else `resume` | May be lost. The log never opens if a server knows of them that it has registered, or that a voter knows of |
| 3 or more | any | no: `recover` | |

A closed log denies no chunk and takes no write, until `recover`. Each holder of an acknowledged chunk knows of its commit, and so does every other running server within a second.
Three voters go on beside one empty folder in the same way as five beside two.

### Copied folders

The folder's empty file `stamp` has a time of modification that is made from its own inode and birth. A folder that was put back by `cp`, `tar` or `rsync` has another, or a log whose
time of modification was set back. Its voter tells the others that it is a copy, until the log has begun a roll call. With a third disk known to be empty or a copy, the voters first listen for 2 s, and that roll call excuses nobody.
A copy beside two empty folders of five also needs `resume`. An image of a whole disk leaves no such trace.
