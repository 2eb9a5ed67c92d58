# IDs that `recover` withholds count against a quota

**How it shows.** In run 31 of [the outside check](../../runs/outside-check-runs.md), `rights` lost its log with 17,987,135 bytes stored under a quota of 18,000,000.
`recover` adopted the unacknowledged writes that fitted, and [withheld](bug-recover-passes-a-quota.md#the-fix) 49 more, of about 67 kB. None of those had been acknowledged or read.
The readable chunks left 2,868 bytes, yet 1,732 puts that would have fitted were told `over-quota`, empty ones too. `status` said `chunks-unavailable` until the run was retired.

**Cause.** A withheld ID has an ordinary record with its size, so it is in its run's total. It is withheld just because it does not fit, so that total is then beyond the quota.

**Fix.** A withheld record counts as empty in all totals, as it is listed, until it is adopted. A bit in the record says so, so that older records and logs count as they did.

**Cost.** `--adopt` can take a run beyond its quota.

**Test.** `withheld_bytes_take_nothing_of_a_quota_until_they_are_adopted`.
