# After many refusals, a put beyond its quota says `busy` (open)

## How it showed

Found by an independent test of the fixes for recovery. After 65,536 refusals in a log's life, a write beyond its quota hangs and says `busy` or `unavailable` while three servers are silent. Ten servers, three of them (no voters) killed.

## Cause, by reading

The log [forgets no withdrawal](bug-refused-write-lands-as-a-quota-rises.md) while three servers are silent, and so takes no new one.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/many-refusals-end-over-quota` is expected to fail. CI leaves it out, since it makes 65,536 writes.
