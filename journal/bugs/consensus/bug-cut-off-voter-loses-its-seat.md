# A voter that was only cut off lost its seat, with no successor

**How it showed.** On seed 24000464, of six servers with `repair_after_s = 1`, the log never had a majority again. No answer was wrong.

**Cause**, going by that seed's log and the code. Server 0 was fenced, and the voter on server 5 was cut off at 3.0 s. At 4.1 s its seat had been silent for `repair_after`, but its server was fenced only at 4.7 s.
A seat that is gone on a server that seems healthy passes for a lost folder. With no server to spare, `leader/reconfiguration.rs` removes such a seat first, to give that server a new one.
That left four voters, and two of them were wiped at 6.0 s. Of five, three would have been left.

**A shortage did the same.** `scripts/repro/consensus/voter-runs-out-of-descriptors` failed whenever its second shortage reached 10 s. A seat that is silent for so long beside a running server passes for deserted, whatever `repair_after` is.
Raising `repair_after` in that script, as 1c6684d8 did, was a wrong guess. The leader went down to two voters, for a server that could not have opened a new folder either.

**Fix.** The leader tells a seat that is *away* from one that is *gone*. Both give way to a successor as soon as before, but only one that is gone is removed with none.
A silent seat is gone if its server has a new disk, or has been up for 2 s of the silence and has told of no shortage. A server that is cut off passes for up for 1.35 s at most.
A server in a shortage says so after each pong, on the stream that it already has, and its voter tells the leader.

**Tests.** `a_voter_that_is_only_cut_off_keeps_its_seat_while_no_server_is_free` and `a_voter_in_a_shortage_loses_its_seat_only_to_another_server` in crates/voter.
`a_run_with_a_voter_cut_off_no_server_free_and_two_wipes_passes` runs the seed, and the script has a third shortage, of over 12 s.
