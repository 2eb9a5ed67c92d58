# The check after the changes to the transport

Somebody who wrote none of the code checked a record of clients' calls under faults on a3800a12, the last change of the product's code, and reviewed the tests that were changed last.
The record shows no loss and no wrong answer. It shows [one broken promise of service](#s3-cannot-read-a-doubtful-run).

## The record

The load and the rules are those of [the last check](last-check-since-3e015efd.md), with new seeds, debug builds and four cores. No rule was changed.
Each client now also writes chunks of 0.26 to 1.26 MB, once a second, and four at once 20 to 60 ms before a fault. Of those, 1,923 were acknowledged.
The faults come once each, in order, so none is left to chance. "Forward" is a `--unicast` cluster.

The *ordinary faults* are a kill, a pause, a cut, a one-way cut, a power cut of all servers, two wiped disks, two old disks, two servers that lose half or more of their datagrams to other servers, and a minority that restarts behind a cut.

| Seed | Transport | Servers | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| 94001 | forward | 8 | The ordinary faults | 22,662 | every rule kept |
| 94002 | multicast | 8 | The ordinary faults | 22,153 | three late answers |
| 94003 | forward | 6 | All voters' folders put back; then three servers destroyed, with no majority | 37,197 | every rule kept |
| 94004 | multicast | 9 | Three servers return before a decision, and three after `--adopt`; `salvage` | 40,058 | **one refused read** |
| 94005 | forward | 9 | `--run-depth 2`. Three voters destroyed and `recover` killed three times; then two recoveries in a row | 34,998 | every rule kept |
| 94006 | forward | 8 | Lost packets, ragged cuts, leaders killed in turn, a killed client, hung disks, a power cut with two voters emptied and `resume`, flapping links | 23,195 | every rule kept |

That is 180,263 calls, through 7 recoveries. No run was repeated.

The three late answers were right, and all came from commands, whose time includes starting a process. Two said `no-majority` after 2.4 and 2.5 s, and one put with a timeout of 4 s succeeded after 5.4 s.
The machine's load was about 200 on 32 cores, and that run's Python clients stood still for up to 2.8 s. So the machine is the likely cause, which is not proved.

### The new promises

| Promise | What the record shows |
|---|---|
| With no multicast a writer sends at most 1.1 bytes a byte, from 256 kB on | 1.011 or 1.012 in each of the four runs, for eight chunks of 1 MB before the load. One of three trials gave 1.138 on the starved machine |
| A forwarder that is dead, frozen or lossy costs no frame | Every acknowledged chunk that was kept was read at the end, and lay on its three disks after a power cut. The delay was not judged |
| `quota list` waits while the log may have gone back | The last check's wrong answer did not come again in 94003 |
| Larger batches and joined claims change no answer | The rules for contents, placements, order and quotas held, at a low rate |

### S3 cannot read a doubtful run

[The disaster page](../../docs/operate/disasters.md#doubtful-runs) says that a doubtful run's known chunks are read. In 94004 the gateway answered 503 for one, 3 s after `recover`. It was the only such S3 read in 94003 and 94004.
`Metadata::headers_of` looks up the object's side chunk. Most objects have none, and in a doubtful run an absent ID is `unavailable`.

To see it, put ten chunks into one run on eight servers, kill three voters, and run `recover --lost` for them.

| Commit | `chunkcast get` | `GetObject` | `GetObject` after `--reopen` |
|---|---|---|---|
| a3800a12, and 55e08827 | 10 of 10 | **0 of 10** | 10 of 10 |
| 3e015efd, whose `recover` exits 4 there | 10 of 10 | 10 of 10 | it has no such option |

So it came with doubtful runs, and not with the transport. The gateway now serves the bytes and says that the metadata is unknown, as it does in a minority. The checksum that clients ask for by default had the same fault. The test is `scripts/repro/recovery/gateway-refuses-a-doubtful-run`.

### Trials before the last change

Four trials ran on a debug build from shortly before a3800a12, with seeds 93001 to 93004 and 102,264 calls. Three kept every rule.
In 93004 a power cut emptied two of five voters, and the cluster stayed `awaiting-servers` for the three minutes that were left. [That needs `resume`](../../docs/operate/availability.md#when-writes-wait), which the harness did not run.
Its audit timed out, and three rules that demand service broke. No answer was wrong. The harness now follows the page, and 94006 stages that fault.

### Not covered

- High rates, and so full ports, credit under congestion, overload and the largest batches. Rate bounds.
- Servers with several disks, so the late change to `disk_set.rs`. Hard disks, full disks and rot. Seven voters.
- A multicast cluster that falls back to chains, slow links, NAT, two cards and host names. What a server may forward, and to whom.
- The mount, `aio`, mixed versions and old folders.
- A partition during `recover`, and a run whose only record is at the end of a voter's log.
- The checker's own test by planted lies was not run again.

## The changed tests

These are the changes since 60273e2b, and three earlier ones. They were read, and not run.

| Test | Judgement |
|---|---|
| `nothing_is_kept_of_a_transfer_whose_list_makes_no_sense` | **Narrower.** It now spoils only lists that are longer than a control packet. Those are about the lists that it spoilt before, and the assertions are the same. But batches of six chunks or more now have lists too, and it spoils no short one, since the servers would then rest for longer than it runs |
| `withhold_an_id` | As strict. Only the staging is repeated, at most 20 times, and it fails if no rival was stored. Every put must still fail, and `recover` must still name exactly that ID |
| `half-the-disks-stop-all-orders` | The same assertions, and one more: the lost voters must be replaced. Its timing was changed: it no longer destroys the sixth server while seats change hands |
| `server-with-two-cards` | As strict. It clears neighbour tables that its own staging had made stale |
| `test_a_closed_file_is_stored_and_may_be_written_again` | As strict. The old test wrote two different files when a second ended between them. Only gzip's clock is stopped |
| The judge of simulated disasters | Stricter: it has the four tighter rules of the last check. Its excuses for a run that only a surviving table knows, for retired reads and for `sealed` are as wide as before |
| The simulated operator | It empties barred disks before each further `recover`, as the disaster page says. That was changed after seeds had failed, and is fair. Those disks no longer count as having a chunk, which was so already for disks barred earlier |
| `log_ends.rs`, `false_successor.rs`, `idle-followers-load-the-voters` | The same assertions, and one new test |
| The neighbours' cases of `draw-cases` | The server dies later and the case lasts longer, so the rebuild has work. Figures from before that do not compare |

No test was deleted.
