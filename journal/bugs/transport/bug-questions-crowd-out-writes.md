# With dozens of writers, an overload fed itself for half a minute

**How it showed.** In the simulator's heavy seeds, 24 to 64 writers offered starved servers a burst of 2,500 small chunks. Of the first 16 such seeds, 6 broke `majority-writes`.
Seed 10000973 acknowledged 236 chunks in 29 s, with 259 messages a decision. It needed no fault, and the voters answered on time throughout.

**Cause.** The servers spent their time on questions. Each writer could have 4 KiB of them open at each server, and 64 such windows were over a second of a server's time.
Answers that slow set off three more loops:

- Members were taken for silent, since a server's smoothed round trip rises slowly, and since a repeat that the window had held back counted as unanswered. Others, no quicker, were sent the chunk too.
- The roll call asked a silent holder about every chunk, in every round trip, outside the window. It then gave the holder up, and each chunk of a batch was sent again alone.
- A repeated offer went to the whole group, full windows or not, if one member lacked data.

**Fix.** A server whose latest answer took over 50 ms is asked one question at a time, and no more often than it answers. That question is a poll which names all of the writer's transfers there, so that none expires.
The roll call's questions count in the window. A writer's patience follows the server's latest answer, and a slow server is not silent while it answers anything. Nor is it tested for deafness through its group.

| Seed | Acknowledged of 2,500, before and now | Median wait in s | Messages a decision |
|---|---|---|---|
| 10000973 | 236 and 2,496 | 28 and 4.7 | 259 and 22 |
| 10000610 | 313 and 2,498 | 31 and 5.1 | 163 and 27 |
| 10001171 | 608 and 2,504 | 49 and 7.0 | 481 and 49 |
| 10000100 | 2,506 and 2,506 | 29 and 9.7 | 166 and 69 |

None of the first 48 such seeds now breaks a promise.

**Tried and dropped.** Exempting the roll call's first questions from the window, asking again only when all holders have confirmed, and not counting the time for which a question was held back, each made waits longer.

**What is left.** Such a burst still costs more than its bytes: about 4.6 bytes go to the disks for each that is stored, against 3. Late keepers are hedged, and holders whose confirmations have aged are suspected.

**Cost.** A server that dies just after a slow answer is found silent up to 1.3 s later, and one that is slow and deaf to its group only as a late or starved keeper. After a lost question to a slow server, the next waits up to 640 ms. No format changed.

**Test.** `the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes` in lab/sim/tests/overload.rs. Without the fix, 60 and 151 of 2,500 writes are acknowledged. lab/sim/tests/seeds.rs now runs heavy seeds too.
