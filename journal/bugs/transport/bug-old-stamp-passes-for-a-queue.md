# An old stamp passed for a queue

**How it showed.** With 128 writers behind a queue that counts packets, about one write in 300 took 9 to 14 s, where its fair time is 4.5. We had guessed that it lost its place by starting afresh. That was the lesser half.

**Cause.** A trace showed such writes with all three windows open, and one piece sent, for 5 s. Every report names the writer's newest data. The writer forgot that stamp after 2 s, while it waited its turn,
and took the next report of it for data that had just come out of a queue seconds long. So it never gave its one lost piece up, until the write was stalled and began again.

**Fix.** The writer remembers a stamp for longer than any server tells it. An offer also carries its write's age, by which servers order their turns.

| Longest wait, four seeds | Mean | Worst |
|---|---|---|
| Neither | 12.9 s | 14.2 s |
| Only the age | 10.3 s | 10.5 s |
| Only the stamp | 8.7 s | 9.1 s |
| Both | 6.0 s | 6.4 s |

**Tests.** `a_hundred_writers_take_turns_behind_a_queue_that_counts_packets`, and `a_writer_that_has_long_sent_nothing_has_no_queue_of_its_own`.
