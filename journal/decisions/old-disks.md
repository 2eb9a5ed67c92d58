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
