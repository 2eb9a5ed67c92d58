# Fast servers with idle cores kept spares that overflowed their sockets

**How it showed.** `campus.toml` with its faults lost 2,537 frames in the simulator.

**Cause.** Two changes met. Since b8502194, a fast server grants more than its socket holds, so a stall costs it data. Since 671db91c, a server with idle cores keeps its spares, which double what it receives.

**Fix.** A server whose rate needs more credit than fits its socket gives up spares as a full machine does. That is from 1 GB/s with a socket of 16 MiB, and from 4.2 GB/s with 64 MiB.

| One simulated run of seed 1 | Quarter: GB/s; p99, ms; packets that sockets dropped | Campus: the same | Campus: frames lost |
|---|---|---|---|
| As it was | 44.9; 513; 178,000 | 176.1; 728; 560,000 | 2,537 |
| Without the two rules of 671db91c | 49.7; 360; 79,000 | 192.3; 498; 194,000 | 28 |
| **The fix** | 49.7; 363; 79,000 | 193.2; 500; 173,000 | 6 |
| The fix, however little of a thread receiving takes | 48.8; 414; 65,000 | | |
| The fix, with more writes open in an election | 50.3; 311; 70,000 | 193.5; 509; 167,000 | 49 |

In the last row, the window of writes grew by one small write for each 8 MiB that were open (4 MiB on the campus), and a small write among large ones did not pause its writer.
The campus gained nothing by it, though its stall was 30 ms longer. The last two rows were not committed. The gain was not measured on real processes.

**Test.** `a_server_with_idle_cores_gives_up_spares_once_its_credit_outgrows_its_socket` in crates/transfer/tests/receiver.rs.
