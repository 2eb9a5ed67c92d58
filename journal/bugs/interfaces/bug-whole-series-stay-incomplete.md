# Whole series kept the verdict incomplete

**How it showed.** Found by an independent test of the receiver. Two receivers spooled 400 series. The quicker one called 144 incomplete for good, and exited 3.

**Cause.** Beyond 256 watched series the oldest got their last verdict with no grace, and those that only waited in the spool counted.

**Fix.** Only series that have been called incomplete count, and the bound is 16,384. Beyond 256, each is looked at less often.

**Test.** `scripts/repro/interfaces/whole-series-stay-incomplete-after-an-outage`.
