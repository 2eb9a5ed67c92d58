# A series' metadata loses integers of over 64 bits

## How it showed

Found by an independent test of series. A series' metadata is stored with other numbers than were given, and another description is then accepted.

An integer of over 64 bits, such as `uuid.UUID.int`.

## Cause

It is parsed into a `serde_json::Value`, which makes it a float (crates/series/src/format/description.rs).

## Fix

Such an integer is refused, with the advice to give it as a string. Keeping it needs `serde_json`'s `arbitrary_precision`, which would change how every crate reads numbers, and how stored descriptions compare.

## Test

`only_an_integer_that_would_be_rounded_is_refused`, and `scripts/repro/interfaces/metadata-loses-large-integers`.
