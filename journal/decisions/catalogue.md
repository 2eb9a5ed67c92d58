# Members and orders on most servers

**Problem.** A server's joining, a seal, an eviction or a retirement was acknowledged once three voters had it. Servers saved orders later, and `recover` had to guess from
whatever survived. It merged every returning server's archive, and asked the operator how many servers there were. Six known issues came from that, and each patch had brought another.
`recover-undoes-an-unheard-retirement` showed it most plainly: `retire` exited 0 while four of seven servers were off, and the run came back.

**Decision.** [The catalogue](../../docs/internals/catalogue.md). [The design of recovery](recovery-without-guessing.md) has the model. These choices were made while building it. None was a matter of speed, so they rest on
argument and on tests, not on timings.

| Question | Taken | Rejected, and why |
|---|---|---|
| When does an order take effect? | At its commit, as before. Voters hold the replies that it changes, and the rule leaves claims beneath it pending. | At firmness. A seal's count must be known when it enters the catalogue, so writes must stop at the commit anyway. And the rows that the effect needs are fetched ahead by command, which the deciding `Synced` does not name. |
| Hold the question, or the answer? | The answer, with the length that it rests on. | Asking again once nothing is pending. A listing of everything would starve where a run is retired each second. |
| What identifies an elector's disk? | A random name that the disk keeps. | Its incarnation, the first plan. A successor gives each disk a new one before the catalogue says so, and a successor that died just then would have left no server with a vote. |
| Which disks must a server have? | The log counts any listed disk, and an election needs all. | Any for both. A server could sync an entry on one disk while the other had failed, and later promise with only the other. |
| Are fenced servers struck off? | Only if drained or declared lost. | All, once healed. Of six servers two are struck off and return, while two others die. Four run, but only two are electors, so the two cannot be listed again and writes stop. |
| Does a disk that went back lose its vote? | No, but its earlier state is listed as missing. | Losing it. A power cut that tears the journals of half the disks would then need an operator. |
| Where is a new disk kept from copies? | In its server, which neither takes nor claims any. | In the rule. Writers would still choose it as a keeper, and wait for a spare. |
| How is a catalogue replaced? | In the same file, after the old bytes, by one write of `standing`. | A second file and a rename. A full disk has no room for a new file, and would need two reserves. |
| How do servers fetch orders to obey? | Apart from those to save, with a second cursor. | From their own disks. A new disk's backlog would then hold up the deletions of the others. |

**What went wrong.** A rationed log dropped `Synced` once it had room only for elections. The last retirement that it had admitted then never became firm, and every listing said `unavailable`.
`retirements_end_as_busy_before_they_stop_a_voter` found that. `Synced` is now always proposed, and is needed only a bounded number of times for each entry.

Goodput fell from 42 to 35 MB/s in `late_frames_of_a_retired_run_do_not_take_the_disks_from_the_next_run`. The first guess was that firmness is slow on saturated disks, but a retirement took 5 ms, against 2 ms before.
A server now hears of the firm order before the log has answered its repeated claims. It freed those copies with `unavailable`, so the writer sent the run again. It now says `retired`.

`a_write_waits_for_few_fsyncs_of_a_very_slow_disk` took four fsyncs in place of three. No job of the catalogue was near: the longer founding had only moved the server's periodic save of the position in front of the note.
That save now waits while a writer does.

A group that inherited its start passed over the chunks of a run that was evicted before it had dealt them. With no table those have no order, and so lie before every start. Reading the code found that, and
`group-skips-an-evicted-run-after-recover` showed it. An inherited eviction now has the earlier groups deal its run again, if the successor lacks any of its records.

**Costs.** Orders, drains, new groups and new disks wait while half the servers are away. A retirement that is committed just then makes its run `unavailable` until they return.
Each order costs the log one small command from about half the servers. A server with one new disk waits with all its disks.
A reader's key can grow the catalogue by founding and forgetting groups, by about 50 bytes for each name. A forgotten group's entry must stay, or an old table would [revive it](../bugs/recovery/bug-recover-revives-a-forgotten-group.md).

**Not built.** Voters keep every entry's row. A disk does not compact a catalogue beyond 64 MiB, because compaction works in memory.

**Tests.** `the_best_catalogue_of_any_majority_has_every_firm_entry` and its neighbours, `voter/src/tests/catalogue.rs`, `store/src/catalogue/tests.rs`, and in `scripts/repro`:
`recover-undoes-an-unheard-retirement`, `recover-forgets-unlisted-servers`, `returning-servers-eviction-is-void` and `half-the-disks-stop-all-orders`.

## The rules in detail, as of 0.3.0

### Firm entries

An *elector* is a server whose listing has a working disk. An entry is *firm* once most electors have synced it on all their working disks, counted before and after each change of members.

1. The log commits the entry, and each voter tells its servers the new length.
2. A server saves the log's position, then fetches and syncs the entry, and says `Synced`.
3. The log counts those words (`placement/src/catalogue.rs`), and the voters tell the servers the new firm length.

| Until the entry is firm | |
|---|---|
| An order, a drain, or a group's founding | is not acknowledged. After 2 s the voter says `busy` or `unavailable`, and the client asks again. |
| A reply that an order changes | waits, and then says `unavailable`. A seal changes no read of chunks. |
| A claim beneath an order | stays pending and uncounted, so no copy is released. |
| A server | deletes nothing for an order. |
| A server with a new disk | takes no copy, claims none, and reports nothing to a successor. |

An order that was refused may still become firm later. The log takes no further order while 4,096 names wait, or during a roll call.

### Disks

A disk draws a *name* when it first saves a catalogue, and keeps it until it is wiped. A wiped server may have forgotten a promise to a successor, so it has no vote until its new listing is firm.
The log counts a server that has any of its listed disks, and an election only one that has them all. So the two always share a disk.

A disk that fails, is wiped or goes back stays listed as *missing*, since it may have had a chunk's last copy. So does one that is declared lost while a server recalls a mount which it may lack. The leader *strikes off* missing disks once no chunk is short of copies and nothing is doubtful.
It then also strikes off servers that are fenced and either drained or declared lost. A server that is only fenced keeps its vote, so drain those that are gone for good.

If half the electors lose their disks, no entry can become firm. Writes go on, and `status` says what waits. `recover --lost` then shrinks the electorate of the live log, and *bars* the lost disks: their servers are admitted only with empty ones.
A registration shows no names, so a barred disk with an unknown incarnation has a session until its first `Synced`. It takes and reports no copy meanwhile.

### A successor

`recover` sends the successor the best catalogue, page by page, and the successor numbers the entries anew. A table that was kept has the first ones already, and can pass on to the next successor until this one has acted. The successor then writes its own first entry,
and answers nothing until that is firm, counted in every electorate since the last firm entry that it inherited.

A server keeps its old catalogue until it has the new one as far as that entry. It then replaces the old one in one step, and never merges the two.
