# A repeated `recover --lost` exited 2

**Found by** a review of the election.

**How it showed.** Once a log that lived had given the disks up and admitted new ones, the command said that they were not lost.

**Cause.** It looked only at the disks that are listed or missing.

**Fix.** A disk that is barred counts as named already. A loss that the log has healed by itself leaves no trace, and is still refused like a slip of the hand.

**Test.** `half-the-disks-stop-all-orders` repeats the command.
