# A Python follower ignores its client's timeout

## How it showed

Found by an independent test of the clients. `Client(timeout=0.2).follow(...)`, and its `poll`, go by the default of 10 s.

The servers are paused. The call then ends only as `no-majority`, after 1.4 s.

## Cause

`Follower::begin` took the shared connection's client, which has the default timeout.

## Fix

It gets its client as every other call does.

## Test

`scripts/repro/python/python-follower-ignores-its-clients-timeout`.
