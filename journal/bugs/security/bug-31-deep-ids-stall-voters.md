# Bug 31: lookups of IDs with many slashes stopped all writes

## How it showed

A reader sent 2 MB/s of lookups of IDs with 248 slashes. The voters missed their heartbeats, and every write of another key failed with `no-majority`. An honest `follow` of such chunks did the same.

## Cause

To tell whether an ID is retired, a voter read its table once for each enclosing run, and counted that as one read. A turn that was meant to take 2,048 reads took 500,000, and a page of `follow` 4 million.

## Fix

- Beyond the eighth run, one seek asks whether any retired name goes that way, and mostly ends the search. IDs of any depth stay valid.
- The table counts the reads that go into enclosing runs. Requests are charged for them, and a page of `follow` and a turn of applying the log end on them.
- Keys take turns by what their requests have cost, so a key with cheap requests is not held to one for each costly request of another.

## Cost

No format changed. An ID in more than eight runs takes a seek of the table for each claim, where the cache used to answer. A commit still changes a row of totals for each enclosing run, so one log entry
of the deepest IDs can take some 40,000 reads. Speed was not measured.

## Test

`no_turn_of_a_voter_reads_much_however_deep_the_ids_are` and `a_key_with_costly_requests_gets_no_more_time_than_one_with_cheap_ones` in `crates/voter`, and `a_deep_id_takes_few_reads_and_is_still_retired_with_a_deep_run` in `crates/placement`.
They count reads, so they do not depend on the machine's load.

Reviewed independently: they bound the cause, and whatever the load. They rest on the table's own count, so the first cases were timed again on real servers, unchanged, and no write failed.
