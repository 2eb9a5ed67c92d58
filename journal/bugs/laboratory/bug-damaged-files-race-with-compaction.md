# The tests of a voter's damaged files raced with compaction

CI found it: `a_voter_that_starts_on_a_damaged_folder_says_so_or_has_everything` failed with `NotFound`. With eight runs at once on three cores, the tests of `voter/src/tests/damaged_files.rs` failed in 38 of 492 runs.

They listed the folder while the table's compactor ran on a thread of its own. Mostly it removed the chosen file before the test could harm it.
Once the test cut a file that was still being written. That was in no manifest yet, so the scrub passed, and the restart then found the damage.

The tests now wait for the compactor (`Table::settle`), and choose the file when they harm it. Their cases and assertions are the same. They then passed 1,000 runs of 1,000 in the same way.
A file that is harmed while it is being written is still found only once it is in use, and no test covers that.
