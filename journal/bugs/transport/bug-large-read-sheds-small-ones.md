# One large read has a client's smaller ones shed

## How it showed

Found by an independent test of [the shedding of reads](bug-overloaded-reader-gets-nothing.md), which brought it in. On 200 Mb/s, one thread reads files of 60 MB and another frames of 300 kB with a timeout of 2 s. 35 of 85 frames were told `busy` at once.

## Cause

A fetch was expected to take as long as all large replies on their way, though it shares the link with them and ends far sooner.

## Fix

Fetches are queued and timed in four classes of size, and each is judged only by its own (crates/links/src/fetcher/admission.rs).

## Test

`a_large_read_has_no_smaller_ones_shed` in crates/client/tests/slow_link.rs, and `scripts/repro/transport/large-read-sheds-small-ones`.
