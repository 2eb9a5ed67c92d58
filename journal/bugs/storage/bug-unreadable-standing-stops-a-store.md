# An unreadable `standing` file stopped a store

Found by an independent test of the store, by reading.

**How it showed.** With a bad sector in `standing`, a simulated store did not open, although its copies were sound.

**Cause.** `SavedLogBinding::load` started afresh if the file was garbled, but passed on an error in reading it.

**Fix.** A file that five reads cannot get counts as garbled. Either kind may have held an identity that overrules the journal's, so the disk gives up its incarnation. The next identity always replaces the file, so the old one cannot come back when the error passes.

**Cost.** Such a disk claims all its copies anew, and fetches the retirements again. No format changed.

**Test.** `a_bad_sector_in_the_standing_file_costs_no_copy` and `an_identity_that_an_unreadable_standing_file_may_overrule_never_counts_again`.
