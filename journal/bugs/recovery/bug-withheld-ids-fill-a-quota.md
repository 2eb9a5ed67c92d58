# IDs that `recover` withholds count against a quota (open)

**How it shows.** In run 31 of [the outside check](../../runs/outside-check-runs.md), `rights` lost its log with 17,987,135 bytes stored under a quota of 18,000,000.
`recover` adopted the unacknowledged writes that fitted, and [withheld](bug-recover-passes-a-quota.md#the-fix) 49 more, of about 67 kB. None of those had been acknowledged or read.
The readable chunks left 2,868 bytes, yet 1,732 puts that would have fitted were told `over-quota`, empty ones too. `status` said `chunks-unavailable` until the run was retired.

**Cause,** by reading. A withheld ID has an ordinary record with its size, so it is in its run's total. It is withheld just because it does not fit, so that total is then beyond the quota.

**Not fixed.** The bytes do take room, and the quota was all but used up. To leave them out would change what every voter computes from the log.

**Test.** Only `rights`, on seeds that leave a quota nearly full. Its rule *over-quota-has-a-cause* then fails.
