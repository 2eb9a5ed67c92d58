# An unreadable file stopped `archived unpack`

Found by an independent test of the fixes for archives.

**How it showed.** The read of one file gave `EIO`, as a bad sector does. `unpack` ended there, with 5 of 49 sound files written.

**Cause.** Only missing or wrong bytes counted as damage to one file. Any failed read counted as a failure of the whole place.

**Fix.** After a failed read, `unpack` reads the first page of the index again. If that works, it names the file, goes on, and exits 4. It still stops at a timeout, since a place that hangs would cost one for each file.

**Cost.** One more read for each unreadable file.

**Test.** `unpacking_goes_on_past_a_file_whose_read_fails`, `scripts/repro/archive/unpack-stops-at-an-unreadable-file`
