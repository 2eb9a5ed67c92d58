# A receiver with a new run called a whole series incomplete

## How it showed

Found by an independent test of the fixes for the receiver. Two receivers each sent half of an old run's series, a second apart. The first exited 3.

## Cause

[Another run's series](bug-clean-restart-spoils-a-verdict.md) was looked at only once.

## Fix

It is watched until it is complete, with the usual 5 s of grace, and gets a new verdict if it grows.

## Test

`scripts/repro/interfaces/new-run-calls-a-whole-series-incomplete`.
