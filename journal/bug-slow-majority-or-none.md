# A majority that gives no sign for a second and a half is called `no-majority` (open, no fix possible)

**How it shows.** The voters are up, but so starved or so far behind a queue that a writer gets no newer sign of a majority for 1.4 s or more. Its writes are told `no-majority`, where `busy` is promised.
A new client meets it first, as it needs a handshake before its first answer. The outside check's `starved` shows it.

**Why no fix is possible.** Take two runs. In one, the writer is cut off at some moment. In the other, nothing is cut, but whatever is sent to it from that moment on takes over 2 s. For those 2 s the writer sees the same in both,
so it answers the same. The first run must say `no-majority` by then, and the second must not. An accepted TCP connection does not tell them apart, since a proxy or a frozen host's kernel accepts one too.

We keep the promise of the minority, since an operator must hear of a cut. Both errors can be retried, and neither says that the write failed. The writer decides at 1.4 to 1.7 s, and leaves the rest of the 2 s for its own host.
Where there is any sign of slowness, [it says `busy`](bug-76-no-majority-behind-slow-voters.md).

**Test.** `a_new_client_of_voters_that_take_over_two_seconds_to_answer_is_told_busy`, which CI expects to fail.
