# A voter that was only cut off lost its seat, with no successor

**How it showed.** On seed 24000464, of six servers with `repair_after_s = 1`, the log never had a majority again. No answer was wrong.

**Cause**, going by that seed's log and the code. Server 0 was fenced, and the voter on server 5 was cut off at 3.0 s. At 4.1 s its seat had been silent for `repair_after`, but its server was fenced only at 4.7 s.
A seat that is gone on a server that seems healthy passes for a lost folder. With no server to spare, `leader/reconfiguration.rs` removes such a seat first, to give that server a new one.
That left four voters, and two of them were wiped at 6.0 s. Of five, three would have been left.

## Still open

It takes a `repair_after` about as short as the time in which the leader finds a server down. The default is 600 s.
A fix would remove a seat in that way only if its server has been heard since the seat fell silent. We have not built it.
