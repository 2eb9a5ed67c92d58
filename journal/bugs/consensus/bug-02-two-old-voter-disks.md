# Two old voter disks made the log forget chunks

## How it showed

Two voters restarted on earlier copies of their folders while the third that had the newest commits was paused. Within a second an acknowledged chunk was
`not-found`, and its ID took other bytes (`scripts/repro/consensus/two-old-voter-disks`).

## Cause

A restarted voter asks three others how new the log must be. After 600 ms it also counted those that had not recovered themselves, so the two old disks vouched for each other.

## Fix

The clock is gone (`Survey::covers`). A voter that has not recovered counts only when every voter has answered. A server whose voter's folder is empty says so
(`Message::SeatIsEmpty`), and is then the second bad disk, so a disk that dies in a power cut needs no operator.

Where a majority runs and waits for this reason, calls fail with `Error::AwaitingVoters`, whose exit code is that of `no-majority`. It and `status` name
`chunkcast server FILE --trust-disk`, and `status` names the silent voters.

Random faults with two old disks found that an old voter never learnt of the present voters if those had no leader. It now asks whoever asks it for a vote.

## Cost

After a power cut, and at a cluster's first start, all five voters must answer where four did. If the voter with the longest log dies in the moment between that and the election,
the others wait for it too. Reports, `LeaderStatus` and `ClusterStatus` have new fields, so all nodes must run one release. No file changes. Nothing changes on the path of a write.

## Test

`two_old_disks_lose_no_commit_however_long_a_third_voter_is_silent`, `the_same_holds_with_two_old_disks_at_once` (random faults), and in the exhaustive model
`five_voters_survive_two_old_disks_unless_those_vouch_for_each_other`, which also refutes the old rule. With the old rule planted, the simulator's checker reports lost chunks:
`two_old_disks_that_vouch_for_each_other_are_caught`. For the waiting: `after_a_power_cut_three_voters_say_what_they_wait_for_and_an_operator_ends_it` and
`a_voters_disk_that_is_lost_in_a_power_cut_needs_no_operator`.

Reviewed independently: the tests that expected writes with four voters back now demand the refusal, the silent voter's name, the operator's command and then progress, and are otherwise as strict.
The checker's wider excuse (one voter silent, two in doubt) is exactly the case in which `Survey::covers` must wait. On real processes, two voters' logs, tables, or both were put back in place beside
an untouched `seat`, with the third witness paused or its disk unmounted: no wrong answer. A first start is as easy as before only if all five voters start; the messages now name that case.
