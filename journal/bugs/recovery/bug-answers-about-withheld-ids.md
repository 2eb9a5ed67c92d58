# Answers around `recover` that break the stated rules

Found by an independent check of records under load, with 13 recoveries. Nothing acknowledged was lost.

| What it saw | Cause |
|---|---|
| `runs` and `quota list` count [withheld](bug-recover-adopts-a-rival.md) IDs as 0 bytes: 38 answers | The log does not know which bytes such an ID has |
| During `recover`, a quota of 0 is shown as `full` with too little use, and not as `unknown`: 2 answers | Not traced |
| `--adopt` gave a sealed run 5 IDs, one of which had been told `sealed`, and took a run 6% past its quota | A copy of a refused write [looks like the last of a committed one](../placement/bug-refused-write-lands-as-a-quota-rises.md) |
| `status` stays at `unexplained-copies` until `discard`, in 7 of 13 recoveries. A server logs that it keeps a copy that its archive may lack. In both copies that were traced, the archive had the chunk | Not proved. Retrying an evicted run's chunks while the log is lost showed it in 1 of 15 tries. Start at `retirements/sifting.rs` |

No fix has been tried, and there is no test.

**How it ended.** Now [no name is freed unasked](../../decisions/doubtful-runs.md). A withheld ID has no record, counts beside it are refused or shown as unknown, and no decision stores it (`adopt-stores-a-refused-write`). The unexplained copies were those of failed puts into an evicted run, which servers spared. They are freed (`failed-put-leaves-unexplained-copies`).
