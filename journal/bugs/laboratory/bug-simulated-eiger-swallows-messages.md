# The simulated Eiger swallowed every second message

`test_the_simulators_series_is_complete` failed once in CI: the receiver rightly called the series incomplete. With 30 copies of the test on 12 cores,
15 runs failed in 70 s. Those that we read had received every second message.

**Cause.** tickit binds its PUSH socket and also connects it to its own address. While that connection lasts, ZeroMQ deals it half of the messages.

**Fix.** `simulated_eiger.py` starts tickit with sockets that only listen. The tests are unchanged. Then 2 runs of 88 failed. They connected
within 13 ms of each other and each got half of one series, so two copies had probably drawn the same free port.
