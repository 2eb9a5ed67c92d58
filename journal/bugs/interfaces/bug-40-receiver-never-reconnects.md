# After one protocol error the receiver never connected again

## How it showed

`scripts/repro/interfaces/receiver-never-reconnects`. After the header of a message over 1 GiB, or a peer of the wrong kind, the receiver ran on and took nothing more.

## Cause

libzmq connects again after a broken connection, but ends the session for good after a protocol error. The receiver connected once.

## Fix

The receiver also listens for libzmq's notice that it will try again. If a second passes after a break with no such notice, it logs an error and connects anew.
It does not disconnect first, because that discards queued messages. So a wrong guess only makes a second connection, and nothing rests on the clock.

## Cost

The detector waits a second after a protocol error. libzmq keeps a small record of each such connection until the receiver ends (not measured).
The message that was too long is lost, and shows as a gap.

## Test

`test_it_connects_again_after_each_protocol_error` in python/tests/test_receiver_faults.py.

## Messages over 1 GiB

An independent audit listed that lost message as a bug. The receiver now [reads the socket itself](bug-receiver-is-deaf-after-a-detectors-power-cut.md), and keeps such a message in pieces under `malformed/`.
The length is more likely garbage than true, so if the bytes stop for 3.5 s it connects again. See `test_a_message_over_1_gib_is_kept_in_pieces_as_far_as_it_comes` in python/tests/test_receiver_losses.py.
