# A majority that gives no sign for a second and a half is called `no-majority` (open, no fix possible)

**How it shows.** The voters are up, but so starved or so far behind a queue that a writer gets no newer sign of a majority for 1.4 s or more. Its writes are told `no-majority`, where `busy` is promised.
A new client meets it first, as it needs a handshake before its first answer, but old ones meet it too. In one run of the outside check's `starved`, 1,252 of 8,663 writes said it, and 159 of those were new clients'.

**Why no fix is possible.** Take two runs. In one, the writer is cut off at some moment. In the other, nothing is cut, but whatever is sent to it from that moment on takes over 2 s. For those 2 s the writer sees the same in both,
so it answers the same. The first run must say `no-majority` by then, and the second must not. An accepted TCP connection does not tell them apart, since a proxy or a frozen host's kernel accepts one too.

Where there is no sign at all, we keep the promise of the minority, since an operator must hear of a cut. Both errors can be retried, and neither says that the write failed. The writer decides at 1.4 to 1.7 s, and leaves the rest of the 2 s for its own host.
The error's message names both causes.
That margin is a choice: the argument covers only a silence of 2 s.
Where there is a sign of slowness, [it says `busy`](bug-76-no-majority-behind-slow-voters.md), [even if a cut has just come](bug-busy-in-a-slow-minority.md).

**Test.** `a_new_client_of_voters_that_take_over_two_seconds_to_answer_is_told_busy`, which CI expects to fail.
