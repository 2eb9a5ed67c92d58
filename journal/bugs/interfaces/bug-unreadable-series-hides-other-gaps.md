# One unreadable series kept `ls --missing` from naming any gap

**Found** by a review of the fixes to `ls --missing`. A run had a series with a malformed or lost pack. The command failed there, and named neither the gaps of the other series nor the files that had lost a part.

**Cause.** The error of an inner series' survey ended the whole check (crates/cli/src/gaps/packed.rs).

**Fix.** The check goes on, and names each series that it could not read. It exits 3 if it found gaps or lost files, and otherwise fails as before.

**Cost.** Each series that is out of reach takes a timeout.

**Test.** `scripts/repro/interfaces/unreadable-series-hides-other-gaps`
