# A read over a slow link failed, with time to spare

## How it showed

Over 2 Mb/s a chunk of 4 MB needs 16 s, and a `get` of 60 s said `unavailable`. Over 200 kb/s, one of 200 kB said so after 8 s of its 60.

## Cause

A reply gave no sign until it was whole. So the fetcher took its stream for stuck, closed it, and began again from the first byte.

## Fix

The driver tells the core when part of a message has come (`Core::on_arriving`), and the fetcher keeps a stream for as long as bytes come on it. Rebuilding does the same.

## Cost

The other holders are still asked meanwhile, so a first read over such a link can take three times as long as the link needs. One search of the open streams for each read from a socket. Not measured.

## Test

`a_reply_may_take_any_time_while_its_bytes_keep_coming`, and `scripts/repro/transport/read-over-a-slow-link`, which needs root.
