# A shorter manual

**The problem.** The docs had 413 kB, and each fix had added its exception to the page that a user reads first. The guide to Python had 16 kB, and the promises 53 kB on two pages.

| Option | Verdict |
|---|---|
| Write the same pages more densely | Rejected. Their sentences were already short, and were hard to read for that |
| Delete the exceptions | Rejected. They still hold, and a user who meets one needs it |
| **Sort the text by who needs it** | Chosen. A guide has a task, an example and a few limits. The reference has the details, and the journal has the finer rules and the rare bugs |

Every guide now has under 5 kB, and the promises 4 kB. The written pages have about 255 kB in all, against a target of 200, and most of that fall is text that moved to the journal.
The runbooks, the page on disasters and the known issues are the largest that remain. They shrink only if the product has fewer cases.

`scripts/write-reference` adds 48 kB for commands, settings and metrics. It reads `--help`, the doc comments of the settings' structs, and the calls that register metrics. Asking a running cluster for its metrics
was rejected, since some appear only in certain states. The first run showed that the comment on `heal_mb_s` and the help of `--transport` named old defaults.

Nobody new to the project has followed the rewritten guides yet.
