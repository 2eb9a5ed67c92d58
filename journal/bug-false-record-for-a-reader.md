# One server's key could give a reader false bytes although a majority was there

## How it showed

By reading, and then in a test. When the voters took 1.5 s to locate a chunk, or 0.7 s to elect a leader, the reader asked every server. One of them answered with a record of its own making,
and then with bytes that matched it. `get` returned those.

## Cause

The search among the servers is for minorities, where one holder's word must do. It also runs when the log is only slow, and believed as much then.

## Fix

While a majority is in reach, a server's record counts only if a voter or a second server names the same chunk. Servers are told apart by their keys, not by their addresses.

**In a minority it stays open.** A reader there must be served by the only holder that it can reach, and cannot tell that from a liar. Only records signed by the log would mend that.

## Cost

No format changed. If the log is slow, the reader's voter lacks the record and only one holder answers, the read now waits for the log. So does a read of such a chunk just after a cut, until the
reader's proof of a majority has aged. Speed was not measured.

## Test

`one_server_cannot_give_a_reader_other_bytes_while_a_majority_is_in_reach` in `crates/client`. `one_server_cannot_give_a_reader_in_a_minority_other_bytes` is expected to fail.
