# A series' metadata loses integers of over 64 bits (open)

## How it showed

Found by an independent test of series. A series' metadata is stored with other numbers than were given, and another description is then accepted.

An integer of over 64 bits, such as `uuid.UUID.int`.

## Cause, by reading

It is parsed into a `serde_json::Value`, which makes it a float (crates/series/src/format/description.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/metadata-loses-large-integers` is expected to fail.
