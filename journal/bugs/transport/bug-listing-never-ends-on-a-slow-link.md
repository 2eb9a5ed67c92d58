# A listing never ends on a slow link (open)

## How it showed

Found by an independent test of overload. `ls` of a run of 5,000 frames, by a client that gets 0.8 Mb/s, as one of 128 behind 100 Mb/s does.

A page of a listing takes some seconds to arrive. No fault.

## Cause, by reading

Only a whole message counts as a voter's sign of life, since `ClientCore::on_arriving` (crates/client/src/core/mod.rs) tells only the fetcher. Pongs wait behind the page, so the client asks the next voter for the same page too, and closes each stream that has been "silent" for 1 s (crates/links/src/attachment/search.rs). At the deadline `QuestionTask::advance` (crates/client/src/core/question.rs) says `unavailable` unless there is an election.

## Fix

Open. A fix was drafted, and has not been merged.

## Test

`scripts/repro/listing-never-ends-on-a-slow-link` is expected to fail. CI leaves it out, since it overloads its cluster.
