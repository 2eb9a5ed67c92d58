# Bug 34: a writer held all of a server's memory with one poll a second

## How it showed

A writer sent all but the end of three 64 MiB transfers, or had them held whole as spares, and then only polled. Another key's chunk was refused as `busy` for a whole simulated hour.

## Cause

A transfer of a writer that is over its share was kept if its average pace since the offer would make it whole within a second. With one piece missing of 67,000 that held for 18 hours, and for a whole spare for ever.

## Fix

Such a transfer is kept only if a new piece came in the last second, and for one second at most from when it was first wanted, so trickling the last pieces does not help. If the largest address of a key
has nothing to give, the key's other addresses give way.

## Cost

No format changed. While memory is short, a writer over its share may lose a transfer that stalls for a second just before its end, and sends it again. Speed was not measured.

## Test

`crates/transfer/tests/hoarding.rs`.
