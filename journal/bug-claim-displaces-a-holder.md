# A server's key can take a holder's place with no copy (open)

## How it showed

By reading, and then in a test. A server claims a committed chunk with `Replaces`, and names a healthy holder as the suspect. The log gives it that holder's place, and the holder frees its copy.
The chunk then has two real copies. It goes no lower, since one server has one place.

## Cause

A writer that does not hear a holder must be able to have it replaced at once. Its suspicion reaches the log by way of an offer and a claim, and any server's key can make up both.

## Fix

None yet, and none was built. No rule can make a server keep the bytes that it claims, so a lying server always leaves the chunks that it holds with two real copies. But it need not be able to choose them.
The writer could state its suspicion to a voter, on a stream where a server cannot pose as a writer, and the log could honour only such suspicions. That puts a round of the log before each replacement.

## Cost

None.

## Test

`a_servers_key_cannot_have_another_servers_copy_deleted` in `crates/voter`, which is expected to fail.
