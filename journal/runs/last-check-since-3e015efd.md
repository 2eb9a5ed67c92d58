# The last check

Somebody who wrote none of the changes reviewed the tests that were changed last, and checked a record of clients' calls under faults on the final code.

## The record

The load and the rules are those of [the earlier check](following-the-disaster-page.md), with new seeds, debug builds and four cores. Partitions during a recovery are new.
b097e4b0 is the last change of code. It came during the check, and differs from f438e138 only in one request of `recover`. The Python package was that of f438e138.

| Commit | Seed | Servers | Faults | Calls | Verdict |
|---|---|---|---|---|---|
| b097e4b0 | 92001 | 9 | `--run-depth 2`. Three voters destroyed and `recover` killed three times; then two recoveries in a row | 39,303 | every rule kept |
| b097e4b0 | 92002 | 6 | All voters' folders put back; then three servers destroyed, with no majority | 44,173 | **one wrong answer**, see below |
| b097e4b0 | 92003 | 9 | Three servers return late; then three destroyed, and a partition in each of three tries of `recover` | 37,614 | every rule kept |
| f438e138 | 90610 | 9 | Three servers return before a decision, and three after `--adopt`; `salvage` | 34,725 | every rule kept |
| f438e138 | 90710 | 9 | As the first | 35,358 | every rule kept |
| f438e138 | 91117 | 9 | Three servers return into a partition; then three partitions as above | 40,804 | every rule kept |
| f438e138 | 91010 | 8 | Two rounds of kills, a one-way cut and two of wiped disks | 16,063 | every rule kept |

That is 121,090 calls on b097e4b0, through 7 recoveries and 3 partitions, and 126,950 on f438e138, through 7 recoveries, 4 partitions and 5 ordinary faults.
No run was repeated after a failure. A run with six servers on f438e138 was stopped at its start, to make room for the later commit.
The ordinary run drew no pause, power cut or old disk, and neither it nor `--adopt` was repeated on b097e4b0.

### One wrong answer

Just after all voters' folders were put back, one `quota list` of that run exited 0 and left out a quota that had been acknowledged 6.5 s earlier. It broke 1 of that rule's 4,560 checks, and no other rule broke.
The call ran from 25.3 to 27.8 s, before any `recover`. It gave what the backup held: the four older quotas, each with its use unknown. Another client's list had the quota again 0.4 s later, and it outlasted the recovery.
So a log that has gone back can list its old quotas as if they were all. That cause is inferred from the record, and was not traced in the code. C1 does not excuse it, since the servers knew better and `status` said `log-went-back` 3 s later.
No quota was exceeded, and no chunk was lost or denied. The list now waits while the log may lack commits, as a lookup does. The test is `restored-voters-list-old-quotas`.

## The changed tests

### As strict as before, or demanded by the new recovery

| Test | Judgement |
|---|---|
| `a_last_copy_from_before_the_keys_…` | As strict. One last copy must still heal while two unnamed servers are off. Four servers of six would now found no such log |
| `a_log_that_has_lost_half_its_disks_…` | The same assertions. Only the command names the disks |
| `restrictions_reach_servers_that_were_off_…` | The same assertions. Three lost disks make `mx/` doubtful, so the added `--reopen` is needed. It does not cover the run whose quota is checked |
| `chunks_that_an_eviction_brings_back_…`, `an_open_series_finds_…` | Stricter: the listing and the series must be whole before the eviction. Followers must still get each chunk once |
| `no_id_that_has_a_copy_becomes_unreadable` | As strict as at 3e015efd. It leaves out only IDs that the model itself destroyed and found in an archive, and a new follower must get exactly the rest |
| `a_root_is_doubtful_for_…` | It expects more doubt, which is the safe side |
| `a_last_copy_against_a_liars_…` | The same assertions, under both editions of the rules. Lost: the old edition no longer shows that the first claim suffices |
| `retired-inner-run-hides-archived-chunks` | Stricter: it may no longer fail, and still refuses to pass if no chunk was lost |
| `the_folders_of_every_release_are_read` | Sound. The exception is the retired run alone, and what is salvaged of it must still match |
| Three tests in `test_client.py` | The same assertions |
| [The receiver's](breaking-the-receiver.md) | Stricter: five now demand one complete series after a clean stop, and only a kill may split one. The simulated series are longer. The test of joining through a folder now uses `--shared`, since a lone receiver leaves no parts |
| The outside check: `recover-beside-the-log`, `overheard`, `follow-in-real-order`, `no-doubt-with-every-disk`, `quota-holds-through-recover` | Stricter, or new |
| Its allowances for a lapsed key and for a copy with no receipt | The old rules were wrong, and 3e015efd listed both as such. Each allowance is bounded by recorded events |

### Weaker

| Test | What was lost |
|---|---|
| `interrupted-recover-forfeits-the-table` | **The old test was right, and its timing was changed after it failed.** It showed an acknowledged chunk that is `not-found` although a surviving voter's log has its record, which C2 does not allow. The new one waits for a checkpoint, and still tests the interrupted `recover`. [The bug](breaking-the-election.md#the-end-of-the-log) is open. After this review the old staging came back as `recover-ignores-the-end-of-a-voters-log`, which may fail, and C2 names the bug |
| `hundreds_of_writers_behind_one_uplink_do_not_collapse` | It was changed after it failed, and one seed may now fall to 5.70 MB/s in place of 5.92. The change hides no regression: seeds 1 to 18 give 6.06 MB/s with a deviation of 0.09, and gave 6.05 and 0.08 at 3e015efd. The old limit lay 1.6 deviations below the mean, so it judged luck. Seed 1's 5.84 is the lowest of all 36 |
| The two sweeps in `routing.rs` | CI ran 48 seeds and now runs 4. At first it ran none of the cases with 128 and with 3 writers, which was mended. The 48 seeds have not been run to their end on this code: this check stopped them after 7 core-minutes |
| The outside check's `withholds-only-unseen-with-cause` | The design withholds more, so the rule had to allow more. But any pack of a series with two writers now has a cause, so for packs the rule cannot fail there. The rules for frames still catch a loss |
| Its `no-doubt-with-every-disk` | One wipe, however long ago, switches it off for the rest of a scenario |

### The judge of simulated disasters

It excused more than [the limits C1 to C5](../../docs/operate/disasters.md#what-no-recovery-can-do).

| It excused | The limit | With a tighter rule |
|---|---|---|
| Any unreadable survivor, once one recovery was forced | C3 is about orders | passes |
| An undone order, once one store had gone back and one server was named, or the authority's key was used | C1 and C3 need half the servers | passes |
| The loss of a run with no copy left, although an acknowledged order names it | C2 needs every record lost too | passes |
| Two contents of an ID, even before the loss or the decision, or of an ID first written after it | C2, and the decision | passes |
| The loss of a run with no copy left, although a surviving table knows it | C2 | not tried |
| Any read of a retired chunk | C5 needs a cut | not tried |
| `sealed` after `--reopen`, or before any decision | only `--adopt` closes a run | not tried |

The four tighter rules were tried together on seeds 0 to 329, a few commits before the last, and found no breach. So those excuses hid nothing there. The repository still has the wider rules.
The fifth excuse does cover a real bug: it is the case of `interrupted-recover-forfeits-the-table` above, which no number of seeds can therefore report.

### The checker of the record

| Allowance | Judgement |
|---|---|
| A read with an old record may give a given-up chunk | The page says so, and the reader gets the bytes that it named. But the rule covered every read of a `get_many`, nine tenths of which name plain IDs. It now covers only those with a record, and frames of an open series |
| A chunk that only an archive has is followed and counted after the eviction | The page says so, and 3e015efd did no better. It remains a gap: until then a group can end without that chunk |
| A listing may name the archive as a lost chunk's holder | Sound. It needs three copies on the missing disks |

## The last three changes of code

They were only read, and no wrong answer was found.

- A strained reader waits 1.7 s longer before it asks every server. So a read with a shorter timeout can now fail where a search would have served it. A lost majority still starts the search at once.
- A server that finds its folder locked watches one ended process. If that is never reaped and a live server takes the lock, the newcomer waits where it used to exit. It never opens a folder that is in use.
- `recover` no longer asks the founder to follow its own log. No other code sends that request. The root remains: a server answers it before it has saved the map, so any later sender must take the same care.
