# The tests of a withheld ID needed a quick machine

CI found it: in `writes_to_a_withheld_id_fail_no_other_write`, `recover` withheld nothing.

The test gave a `put` 3 s to meet a voter, wiped the voters with a command, and then gave the `put` its bytes. A writer sends nothing before it has met a voter, or once all have been silent for a while.
By hand, no server got the bytes with no wait before the wipe, or with 2 s after it. So a slow start or a slow wipe left no rival.

The test now uses a client of its own, which asks a voter, and puts right after the voters are killed by signals. It waits until a server lists the rival's copy. What it asserts of `recover` is the same.
