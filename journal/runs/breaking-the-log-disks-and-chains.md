# Breaking joined claims, many disks and chains

An engineer who wrote none of it read what changed between 55e08827 and ca523581 in the log, the store and forwarding, and attacked it.

## What was found

| Bug | Cause | State |
|---|---|---|
| A log that had lost commits could take new chunks from a server that had just told it so. The lost part may have given those IDs to other bytes. | A voter queues a server's `Shown` ahead of its claims, so that the log judges it first. Joining moved the claims to the front of the entry. | Mended: they stay behind their server's word on the history. `no_claim_counts_ahead_of_its_servers_word_that_the_log_has_lost_commits` saw 10 commits before, and 2 after. |
| A copy of a retired run can stay on a disk. | [A retry lands on a second disk during the retirement.](../bugs/storage/bug-retry-outlives-its-retired-run.md) | Mended |
| Seed 20,000,005 stalls a writer for 10 s. | [Retries give every disk a job.](../bugs/storage/bug-jobs-go-to-every-disk.md) | Mended for retries, and open for releases. `a_retry_has_a_few_disks_free_its_earlier_copy_and_a_walk_has_them_all` saw 19 disks asked before, and 3 after. |

The tests of joining could not see the first. They compare a joined entry with the same claims in their new order, and never with the order of arrival.

## What held

| Attack | Result |
|---|---|
| Four real servers with 64 folders each on tmpfs: a write, a restart with the folders shuffled, a second put, ten folders wiped, `recover` with no voter's log, and a restart | Every chunk was read back after each step. A server had 419 threads and 296 descriptors. |
| Five real servers with six folders each and no multicast: 40 puts of 60 files of 70 kB to 3 MB, half of them retries, while servers were frozen or killed 6 times | All 1,200 chunks were read back, and a scrub found nothing. No put took over 0.4 s. |
| The store's test of errors, kills, power cuts and full disks, on a hard disk with three directories: 24 seeds of 200 rounds | No answer was taken back. |
| Seeds 20,000,000 to 20,000,119, at 1067e75a with the mend for retries | Only 20,000,025 failed, which is the retired copy. On a later main, 20,000,091 stalls. |

These were only read:

- The audience decides which notices and confirmations a voter makes. No table depends on it.
- `Begin`, `WentBack` and retirements have entries of their own, so no claim passes them. `Withdraw`, `Readmit`, `Quota` and drains are answered only once they are applied.
- Every voter ends a malformed `Joined` at the same place. Old entries take the same steps as before.
- A writer still hears from a voter before it acknowledges. The gap only delays the question.
- A chain's datagrams share one count whatever their first stop, so no nonce is used twice. What lies outside the seal can only make a piece late or lost.

## Weak points that are no bugs

- A batch whose names follow its bytes is passed on before its key's prefixes are checked. It goes only to members, once, and each refuses it.
- One NAT token proves any number of aliases. A key that sends 65,536 echoes makes a server forget the other clients' routes, and each then has to echo a token again.
- After a server's folders are listed in a new order, a retry mostly lands on another disk, and `status` counts it as a rebuilt copy.

## Not tried

A forwarder that changes bytes under a good seal, NAT on real processes, real hard disks, and entries of the greatest size while the voters' disks are full.
