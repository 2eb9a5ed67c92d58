# An overloaded reader got nothing

## How it showed

Found by an independent test of overload. One client is asked for frames of 4 MB twice as fast as its link carries them, as a gateway or viewer may be.

A steady demand above capacity, for longer than the calls' timeout (the default, 10 s). No fault.

## Cause

Large fetches began oldest first, however little time they had left, behind a window of 64 MiB whatever the link. Small ones had no window. Once the queue was as long as the timeout, the link carried only replies that nobody awaited.

## Fix

A fetch with less time left than fetches take is shed as `busy`. While the link is full, the window is what arrives in a second, for small fetches too (crates/links/src/fetcher/admission.rs). A stream is closed if it would spend long on replies that nobody awaits (waste.rs).

## Cost

Near its timeout, a read that might just have succeeded can be shed.

## Test

`an_overloaded_reader_goes_on_at_about_its_links_rate` in crates/client/tests/slow_link.rs, and `scripts/repro/transport/overloaded-reader-gets-nothing`. `no_read_is_shed_if_the_link_carries_all_in_time` guards the other side.
