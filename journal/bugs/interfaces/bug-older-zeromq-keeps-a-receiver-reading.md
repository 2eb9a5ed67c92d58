# A receiver missed the pauses of a detector with no ping

## How it showed

Found by an independent test of the fixes for the receiver. A ZMTP 3.0 detector sent a series every 2 s, and its stopped receiver read on.

## Cause

[Without a ping](bug-stop-takes-a-cut-link-for-a-pause.md), only 3.5 s of silence counted as a pause.

## Fix

1.8 s do, if TCP's probe after the first second was answered. No shorter silence can be told from a cut.

## Test

`scripts/repro/interfaces/older-zeromq-keeps-a-receiver-reading`.
