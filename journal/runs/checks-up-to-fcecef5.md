# Checks of the promises, up to fcecef5

## The check of 7a00d61

The newest checks are [those of `scripts/outside-check/run`](outside-check-runs.md), against [the frozen list of promises](../../scripts/outside-check/promises.md). Before them came [that under load](promises-under-load.md#the-whole-check-on-1b7505b): all 19 scenarios of `scripts/promise-check` passed on 1b7505b, real multicast included.
The rest of this section is about an earlier one.

Run on 7a00d61, by someone who wrote none of the system. Each row but those on separate machines had virtual machines of 8 cores to itself.
No run in this table broke a promise, and none was repeated. **The commit itself did break promises:** `six-hundred.toml` broke those of availability,
and later reviews found ways to lose data, which [bugs-found.md](../bugs/bugs-found.md) lists. In the rows that count late frames,
every frame was acknowledged and read back, and a script with no excuses found exactly three good copies of each.

| Run | Seeds | Violations | Frames over 2 s late | Longest stall |
|---|---|---|---|---|
| `chaos.toml`, relay | 1 to 5 | 0 | 246 to 288 of 12,000 | 2.4 s |
| The same, simulated | 1 to 5 | 0 | 189 to 224 | 1.9 s |
| `overlapping-faults.toml` (new), relay | 201 to 204 | 0 | 524 to 664 of 10,000 | 2.9 s |
| The same, simulated | 108, 201 to 204 | 0 | 507 to 534 | 2.6 s |
| `faults-while-healing.toml` (new), relay | 201 to 204 | 0 | 284 to 297 of about 10,000 | 1.6 s |
| The same, simulated | 201 to 204 | 0 | 306 to 336 | 2.5 s |
| Separate machines, unicast | | 0 | 1,481 of 14,250 | 4.4 s |
| Separate machines, relay with 0.2% loss | | 0 | 1,590 of 14,250 | 4.3 s |
| `chunkcast sim` | 0 to 9,999, and 145,000 to 159,999 | 0 | | |
| `scripts/black-box`, all 21; slowest refusal 1.50 s | | 0 | | |
| `scripts/rolling-restart` | | no frame lost of 1,500 | | |

Some frames must be late, since each schedule cuts a writer off or cuts all power. The [separate machines](../../docs/internals/many-machines.md) were twelve servers with
`--no-direct-io` and two clients, of 2 cores each; both clusters ran on them at once. They had power cuts of two servers; an 8 s partition of five servers, two
of them voters, in which one lost power; a power cut of all; a destroyed voter; a one-way cut of another voter and a client; and a power cut of all.

**Rehearsals, on the commits just before, found two bugs.** Both were in the tools; see [bugs-found.md](../bugs/bugs-found.md).

| Rehearsal | Outcome |
|---|---|
| `several_disks` | **Failed:** `audit` read only a server's first disk. Fixed in 0e2cfd1, and then passed. Three other scenarios passed. |
| `overlapping-faults.toml`, simulated, seeds 100 to 114 | **108, 113 and 114 failed,** with 3, 2 and 5 `holder-serves`. The checker expected a rolled-back server to have copies that the log had released; we traced 108. With 7a00d61's checker the same three histories pass. Three other seeds first ran out of memory, eight at once, and passed three at once. |
| `faults-while-healing.toml`, simulated, seeds 100 to 108; both schedules on the relay, seed 100; `sim`, 20,000 to 20,099 | Passed |

**Not covered.** These loads are light, at 100 to 150 chunks a second, and none used real multicast, real drives or the Python and S3 faces.
`six-hundred.toml` was not run here. [overload.md](overload.md) has its later runs, which broke no promise while the voters could raise their priority.

## Results on fcecef5

Counts are breaches of cases in the whole set on seeds 2 and 3: 44 records, with 3.3 million calls. Scenarios are in `code`.

| Id | Result | Counts, and where |
|---|---|---|
| B1 | **BROKEN** | A retry was acknowledged on two emptied disks: `lost-claims`, in 1 of 4 runs, and its own script. Otherwise all 1,250,680 chunks were on their named disks after a power cut |
| B2 | held | 0 of 255,741 reads under faults. But B1's breach leaves a chunk with one copy |
| B3 | **BROKEN** | 218, all in `two-old-voters`. Unconfirmed answers may be old, as the interface says |
| B4 | **BROKEN** | 26 answers with a second content, and see B16, all in `two-old-voters` |
| B5 | **BROKEN** | 482 reads `unavailable` in `starved`. Wrong bytes: 0 of 5,509,887 |
| B6 | held | 0 of 60,254 conflicts |
| B7, B9 | held | 0 of 29,885 writes in a minority |
| B8 | **BROKEN** | 5,787 `no-majority` answers, in `third-voter-restarts` and `slow-voters` |
| B10 | **BROKEN** | 8 of 51,208 reads of acknowledged chunks, and 21 of 1,422 of committed ones, in ordinary cuts |
| B11 | **BROKEN** | 58 `unavailable` in `overload`; 3,251 `no-majority` in `starved` |
| B12 | held | nothing was missing after `overload`, `starved` or `full-disks` |
| B13 | held | 0 of 653 spans; only new payload is counted |
| B14 | held | no crash, and healthy in the end, in all 44; B16's breach needs old disks too |
| B15 | **BROKEN** | 9,202 of 1,251,418 chunks, all in `two-old-voters` |
| B16 | **BROKEN** | 9,677 not-found answers, all in `two-old-voters` |
| B17 | **BROKEN** | 30 of 130 images, in `detector` |
| B18 | held in part | goodput stayed above half in 12 spans; NACKs were not counted |
| B19 | held | 0 of 49,201 chunks, after power cuts under load |
| D1, D2, D3 | held | 0 of 76,047 retries; no leak in 44 |
| D4, D6 | held | 0 of 14,521 reads; 0 of 18,728 refusals were late |
| D5, D7 | **BROKEN** | 2,529 reads and 12 stalls, all in `third-voter-restarts` |
| D8 to D11 | held | 4 power cuts, 2 drains, 4 replaced leaders, 25,694 writes with full disks, 2 scrubs |
| D12 | held | 0 of 53,654 |
| D13, D14 | **BROKEN** | 4 followers failed and 9,202 rows were missing, all in `two-old-voters`. Otherwise 0 of 2,291,958 commits |
| D15 | held | 0 of 3,324,670 |
| D16 | held | 0 of 22,363 frames |
| D18, D19 | held | 2 recoveries, of three lost logs; 8 wipes and rollbacks |
| D20 | held | 0 of 34 commands |
| D22 | held | no flushed frame was missing in `overload` or `full-disks` |
| D23, D24, D25 | held in part | files of 70 MB in `frames`; S3 puts and gets in `partitions`; the spool after a kill. Not locks, multipart uploads or verdicts |
| D17, D21, D26 | not checked | |
