# A receiver that is dealt no message never ends (open)

## How it showed

Found by an independent test of the receiver. Of four receivers with `--series 1` and a series of one image, one gave no verdict and ran on.

## Cause

A receiver knows only the series of which it has had a message.

## Fix

Open. It could count the series that appear in its run. But one of another detector or from an old spool would then make it leave before its own series, and lose that.

Having receivers publish their verdicts with the detector's address was also rejected, on paper. A slow receiver may publish a series that was sent before the idle one connected.
The idle one would need to know that the series began after that. The detector tells it nothing, so receivers would have to announce themselves to each other before each header.
Running on loses no image, and leaving early can.

## Test

`scripts/repro/interfaces/idle-receiver-never-ends` is expected to fail.
