# While the log waited for servers, the client's error did not say so

## How it showed

After a power cut, `init` or `recover`, with servers off, `put`, `get` and `ls` said only that "the servers that are needed did not answer". A recovery in a minority said that most voters were out of reach. Only `status` named the command that ends the wait.

## Cause

A voter told its clients that the log was shut, but not why.

## Fix

It now says which of five things the log waits for, and the error says that and names the command. The exit codes, 4 and 5, and Python's exceptions are the same. A write that never got its turn in the client says so too, and no longer `busy`.

## Cost

One more byte in a voter's status, and a new version of streams. In Rust these errors are `Error::Waiting` and `Error::RecoveryInMinority`, where they were `Unavailable` and `NoMajority`.

## Test

`each_wait_for_servers_names_the_command_that_ends_it`, and new demands in `restored_voters_are_noticed_and_recover_brings_every_chunk_back` and `old_voters_that_were_only_cut_off_are_shut_out`. The last again gives the refusal 2 s.

Reviewed independently: that bound is real, since at its deadline a client that has seen the successor's majority says `unavailable`, and the test demands `no-majority`.
