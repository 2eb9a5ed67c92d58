# A Python follower ignores its client's timeout (open)

## How it showed

Found by an independent test of the clients. `Client(timeout=0.2).follow(...)`, and its `poll`, go by the default of 10 s.

The servers are paused. The call then ends only as `no-majority`, after 1.4 s.

## Cause, by reading

`Follower::begin` takes the shared connection's client, not `Connection::client` (python/src/follower.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/python-follower-ignores-its-clients-timeout` is expected to fail.
