# An unreadable `standing` file stops a store (open)

Found by an independent test of the store, by reading.

**How it showed.** With a bad sector in `standing`, a simulated store does not open, although its copies are sound.

**Cause.** `SavedLogBinding::load` starts afresh if the file is garbled, but passes on an error in reading it.

**Fix.** Open. No fix has been tried. The file can hold an identity that overrules the journal's, so an error that may pass must not simply count as damage.

**Test.** `a_bad_sector_in_the_standing_file_costs_no_copy` is expected to fail.
