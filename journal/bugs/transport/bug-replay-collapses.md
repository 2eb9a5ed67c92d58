# A replay of many stored chunks collapsed

## How it showed

A writer stored 50,000 frames of 1 kB on six healthy servers, and put them again. Thousands failed, and sound holders were replaced. With 256 open at a time, none did.

## Cause

A retry goes to other servers than its first attempt, so it asks each holder to verify its copy. Only 4 kB of such questions may be unanswered at a server, and nothing bounded the roll calls that
competed for that. A holder's 2 s ran while its question was held back. The holder was then suspected, and the chunk was sent again alone, which made more work.

## Fix

The oldest 256 retries ask, and the others wait in a line, with no timer (`crates/client/src/core/retry_line.rs`). The holders' time begins with the turn. First attempts never wait in it, so a failover is as quick as before.

## Cost, and what is left

The replay took 7.8 s in a debug build on a busy machine, where the new frames took 1.4 s, and a program that kept 256 open took 10.6 s. Eight sound holders were replaced in that run; we did not trace why.
Each retry still costs three datagrams each way and three reads. One question for all of a batch's chunks would be quicker.

Those holders were traced later. A holder's answer did not take its question out of the window, and only the answer to a probe did. So questions were held back while the holder's time ran.
Each answer now makes room. On crowded cores, 146 and 136 sound holders were replaced before that, and 0 and 22 after.
A server whose latest poll took over 50 ms then got the old rule back, since no poll followed a freeze to measure it again. The figures are from before that.

On three cores of its own the script passes, in 10.4 s against 1.9 for the new frames, and those cores are full. With half as much processor time, half of the frames run out of their time in the line, and are told so.
At the release of 0.3.0 it passed three runs of three there, in 8.8 to 9.3 s, with 0, 64 and 0 sound holders replaced. With those cores shared with a build, it failed all three in that way.
A replayed frame costs about 600 µs, and a new one 110. A quarter of that is the voters', whose cycles follow the rate of commits, of which a replay has none.

## Test

`a_retry_behind_many_others_asks_and_suspects_nobody_until_its_turn`, and `scripts/repro/transport/replay-collapses`.
