# After a power cut, voters waited 3.5 s for a wiped one

**How it showed.** Seed 22003583 broke `no-majority-has-cause`, at bdf74079 and 93d5ffc6. It was the only such one of 14,700 new seeds. No chunk was lost.

**Cause.** Voters that have lost power must hear that the wiped server's seat is empty, and it says so on the streams that it has opened to them. Two of those had died in the power cut with no reset.
A server that hears some voter gives a silent stream 8 s, so that the handshakes of hundreds do not pile up at a frozen voter. My first guess, the pauses of its search, was wrong: those are 150 ms at most.

**Fix.** A server with a seat gives such a stream 1 s while there is no leader, as clients do. There are at most seven of them.

**Test.** `with_no_leader_only_a_server_with_a_seat_soon_replaces_streams_that_died_in_silence` in crates/links.
