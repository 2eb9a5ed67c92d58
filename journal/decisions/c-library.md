# The C library

**Problem.** Odin, areaDetector, Lima and slsDetector are C++. Their only way in was S3, which took 256 threads to reach 4,200 small frames a second. The target was 90% of Rust's rate.

| Question | Choice | Rejected |
|---|---|---|
| When does a borrowed buffer go back? | When its last `Bytes` is dropped, so the compiler keeps the promise | At the write's answer. A sending lane may still have packets of it queued |
| Where do callbacks run? | On one thread for each client | On whichever thread drops the buffer. A slow callback would hold up packets, and every callback would need locks |
| What if too much is in flight? | The caller's buffers bound it, and beyond 2^20 writes it is `busy` | Blocking, which would deadlock a callback that writes |
| What does waiting return? | Nothing about the writes, and it is called `wait` | The first failure, which one thread would take from another |
| A series' frames | Copied into their pack, and answered a pack at a time | Borrowing, with a callback for each of a million frames a second |
| Signals | Our threads block them | A C program, unlike one in Rust or Python, dies of `SIGPIPE` by default |
| The allocator | The program's | The command's mimalloc, which turns huge pages off for the whole process |
| The header | By hand, and compared with the exported symbols | cbindgen: one more tool, for 29 functions |

## Figures

Six servers and the writer shared three cores of a busy Zen 5, so these compare CPU and are no ceilings. Three runs each, in turns, at e21b04d1.

| | Rust | C++ | Median |
|---|---|---|---|
| 4 MB, MB/s, with `--discard` | 513, 618, 531 | 544, 642, 536 | 103% |
| 16 kB, MB/s, with `--discard` | 112, 102, 129 | 106, 110, 102 | 95% |
| A series of 4 kB, thousands of frames a second | 71, 91, 85 | 92, 78, 72 | 93% |

The first two are `python/bench/goodput.py --kinds c++`, and the third is `c/bench/series.cpp` against `series_speed`. In an earlier pair of runs with 16 kB, C++ had 48% and 115%.

## Testing

The sanitizers cannot see into Rust, so the test's callbacks make their buffers' pages unreadable. That test still passed with the loan ended at the answer: the
race is too short. What catches that flaw is the unit test in `c/src/loan.rs`.

The stage takes 10 s to build and 23 s to run, on three cores. It builds with the features of the Rust tests, so no dependency is compiled again.
