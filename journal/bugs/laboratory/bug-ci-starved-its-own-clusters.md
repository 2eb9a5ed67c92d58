# CI starved its own clusters

Two runs of CI in a row failed in tests that had passed on another machine. Each cause was mended, and a search for more found a common one.

Four stages with real clusters ran at once, beside the compilers and 24 simulations, at a load of 116 to 160 on 32 cores. By design a write is refused once the log stalls for 1.4 s, whatever its timeout, and hundreds of tests expect writes to succeed.
With threads stalled for up to 1.2 s, 3 of 293 cluster tests failed, and with twice as many stalls of up to 1.4 s, 22.

Those stages now wait for the compilers and take turns, and the simulations get half the cores. No test's limits, load or seed changed. CI takes longer.
