# One bad sector stopped the rebuilding of an index

## How it showed

Found by an independent test of the store. A store has lost its journal, and one sector of a segment gives `EIO`. It never opens, so its intact copies are out of reach.

## Cause

The search for records reads 64 kB at a time, and any error failed the store. Each start met the same sector. So did the salvage of copies that the journal does not name.

## Fix

After an error the search reads block by block, and passes over one that fails five times. Salvage reads record by record in the same way. If most blocks fail, the store still does, since copies that it missed could be overwritten.

## Cost

A record whose header lies in such a block is not found, and is rebuilt from other servers.

## Test

`a_bad_sector_costs_a_store_with_no_journal_only_the_copy_that_it_is_in`, and `scripts/repro/storage/bad-sector-stops-the-rebuilding-of-an-index`.
