# `init` was accepted beside a recovered cluster

## How it showed

After `recover --lost`, the voters' new machines were installed with `init`. They founded a second log, which told every new client `not-found`.

## Cause

`init` asked only whether a server's map showed this server as registered, and a successor's map starts with nobody registered.

## Fix

`init` also refuses if any server's map is a successor's. It asks every server of the cluster file, where it used to ask 32. If none answers, the [new log waits](bug-22-second-init-changes-a-chunk.md).

## Cost

None that was measured.

## Test

`init_is_refused_beside_a_recovered_cluster`, and `scripts/repro/recovery/init-after-recover-splits-the-cluster`.
