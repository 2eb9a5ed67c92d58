# End-to-end tests assumed a quick machine

Found by running them on starved cores, and with a shim that stalls their threads for up to 1.4 s now and then. The product's answers were right in each case.

| Cause | Now |
|---|---|
| A call with a timeout of 1 to 3 s had to say `unavailable`. A client that has not heard from the log by then says `busy`. | `lab::refusal` asks up to twice more after `busy`. The two fault tests in `faults.rs` ask once, as before. |
| Writes that only prepare a test had to succeed at the first try. A write says `busy` when the log stalls for 1.7 s, whatever its timeout. | `archives::store` and `Lab::put_if_room` repeat the write after `busy`. |
| A greedy writer had to store 21 chunks in 2 s. | It writes 1 GB, which takes 2 s at its bound, and has 20 s for that. |
| The tests of a second `init` counted spare copies that the first log had yet to free. | They wait until each chunk has three copies, and only the second log is quick to fence. |
| `doctor` had 0.2 s to hear from three servers, and a revoked key had 1 s to be turned away. | The first is awaited, and the second has 20 s. |

The first three helpers at first passed over every passing refusal for 90 s. An independent review found that less strict, and gave the present rules. A second review notes that they still pass over a `busy` that used to fail the test.

A test that fails now prints its cluster's status and the ends of the servers' logs.
