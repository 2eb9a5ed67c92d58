# The tests of a voter's damaged files raced with compaction

CI found it: `a_voter_that_starts_on_a_damaged_folder_says_so_or_has_everything` failed with `NotFound`. With eight runs at once on three cores, the tests of `voter/src/tests/damaged_files.rs` failed in 38 of 492 runs.

They listed the folder while the table's compactor ran on a thread of its own. Mostly it removed the chosen file before the test could harm it.
Once the test cut a file that was still being written. That was in no manifest yet, so the scrub passed, and the restart then found the damage.

The tests now choose the file when they harm it, and then wait for the compactor (`Table::settle`) before they judge. Their cases and assertions are the same. They then passed 300 runs of 300 in the same way.

The first mend waited before the harm. An independent review found that less strict, since no harm could fall during a compaction.
