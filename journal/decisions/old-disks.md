# A voter on an old disk

**Problem.** Raft assumes that a voter remembers its votes and acknowledgements. A restored copy of
a disk does not, and cannot tell. With the rule switched off (`Flaw::WipedVoterVotes`), the second
random seed tried changes a committed entry.

## Options

| Option | Verdict |
|---|---|
| A boot counter that peers remember | A copy taken during the same boot passes. Not built. |
| Rejoin under a new seat at every restart | Safe, but a power cut leaves no majority to admit anyone. Not built. |
| Ask three others how new the log must be | **Loses commits.** The old boot acknowledged an entry that the three have not seen yet; one of them gets it afterwards, and the leader commits. |
| Always make the three promise a higher term | Stops that, but each restart of a follower costs an election. Kept for when no leader answers. |
| The leader is among the three, as in Viewstamped Replication | No election. **Alone it still loses commits**, see below. |
| The last two, and votes confirmed in a second round | Chosen. |

## Wrong guesses

These came out of working through the argument, before the code ran.

- *"A live leader settles it."* It settles acknowledgements, not votes. The old boot may have voted
  in a term that only the candidate knows of. The new boot then helps the old leader to commit, and
  the candidate later wins with the forgotten vote. The cure is that a vote counts only if it was
  given when a majority already had the term. Announcing the term first would cost a second fsync
  in each election; confirming afterwards costs only a round trip.
- *"Any confirmation will do."* Not one from a later boot than the vote: two rollbacks, one after
  the other, then mean that no majority ever held the term at one moment.
- *"If all four answer, no promise is needed."* The leader can commit after two of them have
  answered, crash before its own fsync, and answer without the entry. Dropped. All four answering
  now only skips the wait for a leader, when none could be elected.
- *"The floor is the newest log reported."* If that is a learner's whose promotion is pending,
  nobody who can stand reaches it. Pending seats raise the floor only as far as their lowest cover.

## Do the tests notice?

12,000 random seeds passed at the first attempt (3.8 million entries, 154,000 leaders, 77,000
rollbacks), which says little until the tests are seen to fail. So each rule was removed in turn:

| Removed | Random seeds failing, of 300 | A directed test fails |
|---|---|---|
| The floor on votes | 12 | yes |
| Waiting for the fsync before a promise | 3 | no |
| The heartbeat round before a read | 20 | yes |
| The promise of a higher term | 0 | yes |
| Confirming votes | 0 | yes |
| Measuring the floor again | 0 | yes |
| Covers of pending seats | 0 | yes |
| The leader forgetting a restarted follower's progress | 0 | only once one was added |
| Ignoring an earlier boot's acknowledgements | 0 | only once one was added |
| Spending the vote in the term found | 0 | only once one was added |

Random faults miss seven of the ten: each needs a rollback inside a window of one message. The
directed tests were their only defence, until the model below.

## What an exhaustive model found

A first model of five voters did not finish in 100 s. Three things made it small: answers are recorded when they are given and used at any later time, so there is no network in
the state; states that differ only in the voters' names are merged; and the number of candidacies is bounded. At two candidacies it passed, and each part of the rule proved necessary.

**At three candidacies it found a lost commit,** with five voters and a single old disk, in 29 steps:

1. A voter has the leader's newest entry, and stands for term 2. Its requests for votes are delayed.
2. Its disk is rolled back. Nobody else knows of term 2, so it recovers in term 1. It measures its floor again, from three voters that lack the entry, and is whole without it.
3. The leader commits the entry on others.
4. The voter stands for term 2 again, with the shorter log. Its *old* requests arrive, and are granted on the strength of the longer one. The new boot counts those votes, and they are confirmed.

We had tied each vote to the voter's boot, and never to the candidate's. Of the two fixes, naming the candidate's boot in every vote or comparing its log again in the second round,
the second needs no new state. With it the same search ends without a finding, after 7.7 million states.

The larger run's first finding was the model's own mistake: it expected a leader to have entries that a *later* leader committed indirectly, which Raft does not promise.

## What remained

Two old disks could still vouch for each other, and changes of seats were not covered: see [bug 2](../bugs/consensus/bug-02-two-old-voter-disks.md),
[5](../bugs/consensus/bug-05-old-disk-at-a-promotion.md), [15](../bugs/consensus/bug-15-restart-with-two-dead-voters.md) and [16](../bugs/consensus/bug-16-floor-that-only-a-learner-reaches.md).

## The rules in detail, as of 0.3.0

### Old disks

An old copy of a disk looks valid from inside. So after each fsync, and before any promise leaves, a voter that has recovered names its newest record in a
*note* outside the disk. A process that starts on a log with that record has forgotten nothing, and takes part at once. After **any other** start:

1. The voter takes no part until a *cover* has reported: enough others that every majority has one among them with a good disk, though two disks are bad.
   Of five, that is three voters that have themselves recovered, or else all four others. A server that says that its voter's folder is empty or damaged is the second
   bad disk, so any three others then do. Two such folders leave no cover: see [below](../../docs/internals/consensus.md#empty-and-damaged-disks). No wait ever makes less enough. Reports name the newest seats, pending ones too, and each set needs a cover.
2. Its forgotten acknowledgements may still be in flight. So either the leader of the highest term
   is among those who report, and forgets the old boot, or the cover first promises a higher term.
   Restarting a follower thus costs no election, unless it cannot reach the leader for 2 s. If the cover needs voters that have not recovered, only the promise will do.
3. It takes the highest term, with its vote spent, and the newest log as its *floor*. It follows
   at once, but neither stands nor votes for a log below the floor.
4. Its forgotten vote may be in flight too. So a candidate counts votes only after a second round,
   in which the same boots confirm them. That costs a round trip and no fsync. The voters compare the
   candidate's log again, because a vote may have been given to a request from its earlier boot.
5. A floor can be an entry that was never committed, on a voter that then dies. After 200 ms with no
   leader, the voter measures the floor again and takes the lower. That needs a cover too. If the floor falls, the voter stands at once.

**Four or more voters survive any two old disks, whatever the timing; three survive one.** A disk counts as old until its voter has written its log up to the floor, and
with it for as long as any other voter that was old at the same time has not.

The price, with five voters: after a power cut every one must answer, and so at a cluster's first start. The same holds whenever a voter is silent and two others have lost power,
or two are silent and a third has. Otherwise an operator vouches that no running voter's disk is old. After `resume`, the voters that answer do for a cover if they are a majority. `--trust-disk` asks nobody. Clients and `status` say
so. [No rule can do without that](../bugs/consensus/bug-15-restart-with-two-dead-voters.md#what-stays-open).

### The note

It is the file `/dev/shm/chunkcast-voter-CLUSTER-SERVER-RANDOM`, which only the server's user can read or write. It holds the header of the newest record, the kernel's
boot ID, and the inode and change time of the folder's `seat` file, and the voter's [counts of round trips](../bugs/consensus/bug-resumed-voter.md). A start that finds no fitting note touches that file, which voids any note that it could not see.
So a folder that was restored, cloned, moved or founded anew is taken for an old copy, and so is any folder if the note is missing. Deleting a note is always safe. It goes
when the seat is left, and any voter that starts removes its user's notes whose folders it can see to be deleted.

A container needs a `/dev/shm` that outlasts it. A machine that is restored together with its memory brings back its note as well. The hypervisor or another voter
[must then tell it](../bugs/consensus/bug-resumed-voter.md), and it starts again with no note. So it does if its files are put back while it runs.
A resumed leader [would give new entries the names of forgotten ones](../bugs/consensus/bug-resumed-leader-forges-entries.md). So no proposal is logged before a round of heartbeats, and voters that recover together end the term of any leader that they find.
If a whole majority is resumed, nobody tells it. So [each entry has a digest](../bugs/consensus/bug-return-to-three-resumed-voters.md) of the log up to it, and two voters that have different ones under one term and index hear each other no more. A leader that is shown a commit which it lacks closes the log.

### When an operator's word was wrong

A voter that starts with `--trust-disk` skips a random number of terms, so that none gets a second leader. So does the promise of a cover that [has not recovered either](../bugs/consensus/bug-two-leaders-after-a-restore.md), as after a power cut. Voters that have the lost commits [are not heard](../bugs/consensus/bug-two-leaders-after-wrong-trust.md) by a leader that lacks them, and the log closes.

### Tests

`tests/simulation` has a scenario for each hazard above, and random faults: torn writes, rollbacks,
pauses, one-way cuts, stalled and repeated messages, slow disks, changes of seats and snapshots. It
checks that no entry changes, no term has two leaders, no read is stale, no voter is taken for one with other commits, and that the log goes on
after healing, with one old disk at a time and with two. `CONSENSUS_SEEDS=5000` runs more than the usual 300 seeds.

`tests/old_disk_model.rs` checks the rule for old disks exhaustively, with stateright. It is a model of the five steps above, with the rule for empty disks, and not the code itself. Any message may be delayed, repeated or
lost, any voter may stand at any time, and a restart may keep the disk with its note or without, lose the vote, lose the last entry or lose everything. It checks that a term has one leader, and that every leader has
all that earlier ones committed.

| Voters | Terms | Candidacies | Restarts | States | Runs |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 2 | 0.7 million | with the other tests |
| 5 | 2 | 2 | 1 | 1.3 million | with the other tests |
| 3 | 3 | 3 | 2 | over 15 million | `CHUNKCAST_MODEL=3,3,3,2 cargo test -p chunkcast-consensus a_larger_model -- --ignored` |
| 5 | 2 | 3 | 1 | over 7 million | the same with `5,2,3,1` |

Four more searches run with the other tests. They start with a leader, and an old disk has lost everything: five voters with two old disks at one moment; four with two
old or empty disks at any two moments; and with one old disk, a promotion from three voters to four and a removal from five to four. That removal with two old disks takes 17 million states, and runs with `--ignored`.

One has seven voters with two old disks, whoever is silent. Others give the disks of a power cut: two empty ones beside none, one or three old ones. With an old one, they check that any leader which lacks a commit asks every server. Some add a change of seats, restarts at different moments, or a damaged folder that opens again.

Leaving out any one of nine parts of the rule makes it find a broken promise. Two of those make the rule of earlier releases: old disks that vouch for each other, and a change
of seats without joint majorities. It does not cover snapshots, liveness, or a promotion from five voters to six, which is too large and is left to random faults. It [found one bug](#what-an-exhaustive-model-found) that 12,000 random seeds had not.

raft-rs brings in protobuf 2.28 (RUSTSEC-2024-0437) and fxhash (RUSTSEC-2025-0057). Protobuf parses
nothing here, and no message carries a proposal.
