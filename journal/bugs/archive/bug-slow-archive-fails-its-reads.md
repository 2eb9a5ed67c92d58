# A slow or restarting archive failed its reads

**How it showed.** At 10 MB/s, `get -r` copied 4 of 20 frames of 8 MB. With its server away for 3 s, a read with a timeout of 60 s failed after 1.3 s.

**Cause.** Up to 128 MiB shared the link while each read's timeout ran, so all ended late together. A refused connection was tried four times.

**Fix.** A call is charged only for its share of the bytes that came from its place, so it times out when it would have alone. It is charged in full while nothing comes, and fails if its own read gets no byte for a timeout. Fewer jobs in `get -r` would have left Python's `get_many` failing, and a timeout that any byte renews would never end for a trickle. The connector repeats broken connections, 502 and 504 too, and a timeout names the last failure. So a mistyped port now takes the whole timeout.

**Test.** `scripts/repro/archive/evicted-run-cannot-be-copied-over-a-slow-link`, `scripts/repro/archive/restart-of-a-bucket-fails-reads-at-once`
