# An answer within an image kept a receiver from stopping

## How it showed

Found by an independent test of the fixes for the receiver. One that was stopped just before a Stream V1 series stayed on an idle detector.

## Cause

ZeroMQ can answer [a ping](bug-stop-takes-a-cut-link-for-a-pause.md) between two parts of a message. The receiver skipped that answer, and never asked again.

## Fix

Every command reaches the link, wherever it comes.

## Test

`scripts/repro/interfaces/pong-within-an-image-keeps-a-receiver`.
