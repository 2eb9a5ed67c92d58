# Frames that are told `denied` can be stored

## How it showed

Found by an independent test of the fixes for files and series. Frames that are told `denied`, because their key is revoked while they are written, are stored.

## Cause

The client ended a put as `denied` although its bytes had been sent, and could still commit.

## Fix

Such a put ends as `unavailable`, and says that the key has lapsed and the bytes may be stored. Writers do not retry it, since the retry would say `denied`.

## Cost

A program whose key lapses gets `unavailable` for the writes in flight, and `denied` from then on.

## Test

`scripts/repro/security/denied-frames-are-stored`.
