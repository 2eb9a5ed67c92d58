# A voter that went back without starting lost commits

## How it showed

An entry is committed on three of five voters. One of them goes back to an earlier snapshot of its memory and disk, and the other two are cut off. It elects a leader with the two that never had the entry, and the entry changes.
And a voter whose log files were put back under its paused process went on as if nothing had happened, so old disks could gather unseen until the next power cut.

## Cause

A voter doubted its disk only when it started. To itself, a resumed one has only been paused.

## Fix

Five signs now stop the voter, and it starts again a second later as after a power cut. A pause, a cut or a delay gives none of them.

- **Its peers' counts** (`voter/src/counts.rs`). Each stream between voters begins with the number of round trips that this boot has had with that peer. Only the peer's echo raises it, five times a second.
  A peer that has heard a higher number, or a later boot, hears nothing more on the stream and says so.
  Both sides keep their counts in their [notes](../../../docs/internals/consensus.md#the-note). At first they were only in the process, so a peer that restarted forgot them, and a resumed process that restarted passed for a new boot with a good note.
  Now a start that believes its note goes on with the note's counts. Each is noted before it is said, so a kill cannot make one fall, and a start that doubts its disk is a new boot.
- **What the others have heard.** A power cut still made a voter forget, and two that had rebooted elected a leader with the resumed one. Now voters tell each other all the counts and boots that they know of, on each tick and first on each stream.
  A voter that recovers hears from the one that it has forgotten, or else from all three others, so it learns again what it had told any of them. A voter that is told of a count above its own stops by itself.
  All that is new also goes to the file `counts` at once, on a thread of its own. At first counts went there only once two peers had been silent for 400 ms, so a power cut lost up to 600 ms of them, and all of them if the others lost power too.
  All of it is history, which stays true, so an old file raises no false alarm. And an alarm ends one boot only, since the next has a new name.
  A note that had no room for the counts of some 80 peers used to keep none. Now former peers share one count, the highest of theirs.
- **Boots that it has missed.** The list of boots is bounded, so a snapshot from before some 200 reboots passed for a new start. On a voter that had lost its list, a few reboots were enough.
  A voter on an old disk cannot number its own boots, but those that hear a boot rank it above the earlier ones, and tell it so. A voter now stops if it is told of a rank of its own server that is more than 32 above any that it knows.
  Only the first word after a start that doubts its disk is exempt. The nearer boots are still known by name, to new voters too, since each bulk stream begins with up to 8 kB of the list.
- **The hypervisor's count** (`server/src/process/generation.rs`). The voter reads the generation counter of `/dev/vmclock0` before each turn, and its note holds for one generation. Linux does not show the older VM generation ID to processes.
  An audit found that the unit could not read the device, and that a failed read passed for no change. The unit now makes it readable, and such a read counts as a snapshot (`a_counter_that_cannot_be_read_any_more_does_not_pass_for_unchanged`).
- **Its own files.** Before each write, and twice a second, it reads its newest record back by name.

## Cost

About 13 bytes in each probe, a write of a few hundred bytes to `/dev/shm` for each probe and echo, and one `open` and `read` for each fsync of the log. Not measured. Messages between voters have a new version.
Each voter sends each other some 300 bytes more, and at most 768, five times a second. Its folder has a file of 40 kB, which takes an fsync whenever it has heard a higher count. That is about 30 times a second on an idle voter, which used to write nothing, and about 45 times at 10,000 chunks a second.
On a busy machine a lone write took as long as at 97fe7f1: about 6 ms, and 14 to 15 ms where a voter's fsyncs took turns at 8 ms each.
With six servers on four cores at 10,000 chunks a second, the slowest 1% waited 135 to 217 ms in three runs, against 84 to 124 ms. That includes all other changes since.
A sound voter whose disk is from before 32 of its own reboots starts once more if the first voter that it hears knows as little. With `--trust-disk` it always does, and then doubts its disk.
Older notes still vouch for the disk, but their counts are dropped. A voter whose folder has a path of over about 1,900 bytes keeps no note.

## What stays open

An independent audit proposed to elect with four of five. That was tried, and undone. It ends the loss in the scenario below, but `a_process_that_restarts_on_its_intact_disk_goes_on_with_two_voters_dead` then fails: killed processes alone would stop the log.

Without the hypervisor's counter, a voter that has heard nothing from or of the resumed one since its snapshot, or only in the first 400 ms, cannot know. If that is so of two, and the other two are out of reach, commits are lost. No rule can prevent that and still let any majority write. Take two histories, in
which B and C are cut off and the snapshot of A is then taken:

1. A is paused at that moment. D and E die, and A goes on beside B and C.
2. A commits an entry with D and E. They are cut off, and A is resumed from the snapshot beside B and C.

A, B and C have the same memory and disks in both, and find the same streams broken. In the first they are a majority and must take writes (B8), so they do in the second. Only a commit by four voters would tell the two apart, and that stops when two are dead.
Asking the servers would not, since D, E and A may be the holders. [Three that know do close the log](bug-03-the-log-went-back.md) afterwards.

The same holds if what a voter had heard died with it before it told a third: its disk was put back too, or the power failed during the one fsync that would have saved it. Then no machine in reach differs from the first history.
Holding back the echo until that fsync would put nothing more on the disk.

## Test

In the voter's `tests/resumed.rs`, `voters_that_have_heard_a_voter_since_its_snapshot_elect_no_leader_with_it`, `a_snapshot_of_an_earlier_process_is_noticed_too`, `a_snapshot_from_before_a_power_cut_is_noticed_too`,
`voters_that_have_heard_a_voter_since_its_snapshot_remember_it_when_they_restart`, `a_resumed_voter_that_restarts_before_it_has_reached_another_is_noticed`, `the_hypervisors_word_is_enough_when_no_voter_in_reach_can_know`, and
for power cuts `voters_that_have_heard_a_voter_since_its_snapshot_remember_it_after_their_power_cuts`, `voters_that_come_back_on_old_disks_are_told_what_they_had_heard`, `a_snapshot_from_before_a_power_cut_of_all_voters_is_noticed` and
`a_voter_that_hears_only_one_other_keeps_its_counts_on_disk`, `a_voter_that_loses_power_just_after_it_has_heard_another_remembers_it` and `a_power_cut_loses_no_count_that_was_heard_before_it`. For the file, `a_torn_write_loses_no_count_that_was_filed_before_it`. For the note's room, `a_note_has_room_for_the_counts_of_any_number_of_peers_and_none_falls`.
For many boots, `a_snapshot_from_before_more_boots_than_a_tick_tells_of_is_noticed`, `a_snapshot_from_before_more_boots_than_anyone_remembers_is_noticed`, `a_snapshot_from_before_more_boots_than_a_new_stream_tells_of_is_noticed`, and in `counts.rs` `a_snapshot_from_before_hundreds_of_boots_is_noticed`.
Against false alarms, `an_old_or_empty_disk_from_before_many_boots_is_not_taken_for_a_snapshot`, `old_disks_and_replaced_voters_are_not_taken_for_snapshots`, `pauses_cuts_and_restarts_of_a_bare_majority_are_not_taken_for_snapshots` and `kills_and_power_cuts_at_any_moment_are_not_taken_for_snapshots`.
On real processes, `a_voter_that_starts_on_an_old_folder_and_its_note_is_told_so_by_voters_that_have_restarted`, `voters_whose_folders_are_put_back_while_they_are_paused_lose_no_chunk` and
`a_voter_that_the_hypervisor_says_was_resumed_doubts_its_disk`, in which a file stands in for the device. No real virtual machine was tried.

`a_voter_that_is_resumed_from_a_snapshot_of_its_memory_loses_no_commit` in `crates/consensus/tests/simulation/scenarios.rs` is the second history, and is expected to fail. The test before it is the first.
