# A bad sector in a hint stopped the store from opening

## How it showed

With `scrub-cursor` or `map` unreadable, the whole disk counted as failed.

## Cause

A wrong checksum in those files was tolerated, but an error from the read was not.

## Fix

Such a file is passed over with a warning, and is replaced at its next save.

## Cost

None.

## Test

`a_store_opens_although_its_map_or_its_scrub_cursor_cannot_be_read`.
