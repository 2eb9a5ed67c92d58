# Open: `status` says `healthy` while all multicast is lost

## How it showed

The switch drops all multicast. Writes succeed, since writers [fall back to unicast](bug-74-multicast-lost.md) and send three copies. `doctor` fails, and `status` says `healthy`.

## Cause

`status` [probes each server](bug-healthy-behind-closed-ports.md) by unicast only.

## Fix

None was tried. It could probe the groups, as `doctor` does.

## Test

`scripts/repro/healthy-without-multicast` is expected to fail. It needs root.
