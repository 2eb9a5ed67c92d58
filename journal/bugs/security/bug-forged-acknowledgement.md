# Any server's key could forge an acknowledgement

## How it showed

It was found by reading, and then shown. A program with the key of a server that has no seat answered an offer with a placement of its own making, and confirmed it in the name of each holder.
The writer acknowledged a chunk that the log did not have.

## Cause

Verdicts and confirmations come in datagrams. Every server has the master secret from which their keys are derived, because any six must be able to check one multicast.

## Fix

During the roll call the writer asks its voter, on the TLS stream, and acknowledges only a placement that the log has too. A voter's table holds only what is committed, so `Lookup` needs no majority, and many writes share
one. If the table lacks the placement, `Locate` decides: the writer goes on with the log's placement, or sends the chunk again.

Keys for each pair of server and client would have needed every key to be issued anew, and a signature on each verdict costs more than the lookup.

## Cost

No format changed. An acknowledgement takes a round trip to the voter more, in parallel with the last two holders' verdicts, and a round of the log if that voter is behind. Each write costs a voter one lookup.
A writer that loses its voter now waits for the next before it acknowledges. In the simulator, the large backlog of `lab/sim/tests/overload.rs` cleared after 5.1 to 8.7 s on four seeds, against 4.6 to 7.0 s without the lookup.
Speed on real processes was not measured.

The thief can still make a write fail, though [not with a wrong answer](bug-forged-conflict.md), and can confirm for a holder that the log names and that has just died.

## Test

`hostile::forged_acknowledgement` in `crates/cli`, and `no_verdicts_acknowledge_a_write_that_the_log_does_not_have` in `crates/client`.

Reviewed independently: the `advance` helper of the tests in `put.rs` only adds a voter that agrees, so they ask as much of the holders as before.
