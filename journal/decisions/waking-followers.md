# Waking followers

**Problem.** A follower that had caught up slept for 20 ms before it asked again. That was 14 of the 15 ms from an acknowledgement to its having the bytes. The target was 3 ms.

| Option | Against |
|---|---|
| Ask every 2 ms. Not built | Ten times the rounds of confirmation, even from followers of idle runs |
| The voter pushes commits. Not built | Cursors and flow control in the voter, and a second path with its own rules for doubt and retirement |
| **The voter holds the question** (9818c96b) | It remembers each question for 20 ms |

The voter starts a held question when a commit under its prefix is applied, or after 20 ms. It is then answered as before, with a majority's word.
A busy run would have each follower ask at every commit, so a voter starts about 1,000 questions early a second at most. With more followers than that allows, they come back to the old pace.

`python/bench/reads.py`, 16 kB at under 100 Hz, six servers on three cores, three runs in turns:

| | f7c1d65 | e21b04d1 |
|---|---|---|
| From acknowledgement to bytes, median, ms | 11.6, 13.9, 12.4 | 1.08, 1.07, 1.04 |
| The slowest 1% | 22.4, 24.6, 22.7 | 2.8, 3.6, 2.3 |
| `get` on one thread, a second | 1,321, 1,240, 1,667 | 1,181, 1,692, 1,307 |
| On 16 threads | 6,944, 7,744, 9,867 | 7,625, 10,096, 7,100 |

The last two rows answer a suspicion that Python's small reads had become slower. Any difference is well within the noise.
