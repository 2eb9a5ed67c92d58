# A distant detector kept a receiver reading

## How it showed

Found by an independent test of the fixes for the receiver. After SIGTERM, a receiver read on although images were 200 ms apart. The round trip took 20 ms.

## Cause

Between two images, it took no answer to a ping that needed over 15 ms.

## Fix

An answer may take a quarter of the last gap, since leaving takes two round trips. A detector that is farther away must pause.

## Test

`scripts/repro/interfaces/distant-detector-keeps-a-receiver-reading`.
