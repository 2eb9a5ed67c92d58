# Breaking the mends of the worst cases

A reader who wrote none of the changes since e084615c reviewed the changed tests, and tried to break the protocol. The review ends at 4b901414, with a glance at the tests of the next few commits.
It found one stall, which is older than those changes. It found no lost chunk, wrong answer, leak or panic.

## The changed tests and judges

These verdicts come from reading the changes. No ceiling on a wait, a rate or a share has changed.

| Change | As strict? |
|---|---|
| 9662357b: rivals for a withheld pack | Stricter. A writer that began after the withholding is no cause any more |
| The checker's excuse for a lossy link | Stricter than e084615c, where the whole fault excused `no-majority`. Two timeouts are 10 + 200 × 3 = 610 ms, as stated. It is still wider than needed, since a silence on any one stream excuses that voter for every client |
| The model of a lossy stream | Alike. A stall ends after six timeouts, at 12.6 s. That is longer than the drawn faults, of 3 and 8 s |
| 69c5beee: the log of a read in a disaster | As strict on two contents, since the record that dates the read is compared with all else. A later `not-found` from the earlier log is no breach any more, and rightly, as that log never had those bytes. **The rule has no unit test** |
| Simulated cases on `zen5.toml` | The same. The file is the former fit. Its two new costs are the former constants: 12% and 11% of 7,430 ns are 891.6 and 817.3. In `fixed.toml` they are 960 and 880 of 8,000. These seven cases now say nothing about the new fit |
| 85576270: three cases with a lost part | As strict. The assertions are unchanged, and a loss is now certain. In two of them every file now loses a part, so they no longer mix whole and broken files. In the third only the first file's loss is certain |
| f0810996 | It changes the sender, and no test |
| Quiet cores, and larger bookings in CI | No limit, workload or seed has changed. But 27 cases no longer meet other tests' load, which has found real bugs before. Nothing in CI replaces that load |
| 5ba0332b: the test of hard-disk seeds | **Not as strict.** The test was added and then taken out because seed 20,000,005 failed. The stall is a known issue, but CI runs no hard-disk seed, not even those that pass |
| `a_forwarder_that_loses_what_it_passes_on_comes_last` | Stricter. It no longer excuses the first 1.2 s |
| `nothing_is_kept_of_a_transfer_whose_list_makes_no_sense` | Stricter. It spoils short lists too |
| `second-choked-leader-stalls-ten-seconds`, `half-the-disks-stop-all-orders` | As strict or more. One keeps a single client, with the same limit. The other no longer waits for new voters |
| The voters' `log_ends.rs` | Stricter on a lost seat. The damaged table's test removes the log itself, since a lost seat no longer hides it |
| `a_voter_stops_at_a_version_that_it_lacks` | It asks the leader. A new test covers the forwarded order, which is now refused |
| `workloads/costs/busy-*.toml` | Their rates fell by a quarter. They are inputs of the fit, and no fault tests |

## What was tried

**Fresh seeds**, on 69c5beee. All passed, so none needed the older build.

| Kind | Seeds | From |
|---|---|---|
| Plain | 110 | 730,000 (60) and 731,500 (50) |
| Grey | 140 | 4,730,000 (40), 4,731,000 (50) and 4,732,000 (50) |
| Heavy | 45 | 10,730,000 (20) and 10,731,000 (25) |
| Mixed versions | 60 | 9,730,000 (30) and 9,731,000 (30) |
| `--layers` | 30 | 730,000 (15) and 731,000 (15) |
| `--disasters` | 20 | 731,000 |

**The disk gate.** No drawn seed has beamlines, so no seed opens or shuts the gate. We printed seeds 732,000 to 732,079, and gave each two beamlines, frames of 1.5 and 4 MB, and disks of 20 or 40 MB/s.
A workload with beamlines can have no retries, conflicts or rotating runs, so those remain untested beside the gate. The checker passed 78.

- 732,077 reads back while three overloaded disks still work off their backlog, and is told `busy`. So it is on e084615c.
- 732,035 stalled for 8 s, and not on e084615c. We first blamed the gate. But other seeds of that load stall on the older build too: [overflows close a port](../bugs/transport/bug-overflow-closes-a-port.md).

The gate costs more where a sync is slow. Three servers with disks of 3 GB/s took two beamlines flat out, with one seed each. The newer build has all changes up to about 85eb7e23, not the gate alone.

| Sync | Chunks | e084615c | Newer |
|---|---|---|---|
| 20 ms | 4 MB | 560 MB/s | 440 MB/s |
| 20 ms | 200 kB | 130 MB/s | 113 MB/s |
| 5 ms | 20 kB, and a tenth of 4 MB | 1,620 MB/s | 1,655 MB/s |

**The AVX2 kernel** agreed with the `blake3` crate on 72,316 inputs, on a processor without AVX-512. They had every length up to 70,000 bytes, all 64 alignments around eleven multiples of a leaf, 200 drawn lengths up to 8 MiB, and 64 MiB.

**Writers' reports**, on five real servers:

- A reader's and a writer's key with a prefix saw no other beamline's host, key or run. We tried `top`, `status`, their JSON, `doctor`, and a page that ran with such a key.
- A host was named with HTML, quotes, a backslash, a line feed and an escape. The control characters were dropped, and `promtool` parsed the metrics. The page's script escapes each name, but we ran no browser.
- A page that runs with the admin's key shows every host, key and beamline to whoever reaches it. It names no run.
- A voter keeps one report for each open stream, and its names are bounded.
- In one run of two, a stopped writer was missing from `top`. A writer that changes voters is forgotten at once and reports up to a second later, which would explain it. We did not confirm that.

**Chains, fuller batches and `is_left_behind`** were read, and met only the seeds above. A chain's doubts are bounded by the servers, and a chain in which every forwarder fails is cut in its second round.
