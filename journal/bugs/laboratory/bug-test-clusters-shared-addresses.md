# Two test clusters could draw the same addresses

Found by reading. Each of the 46 tests in `cli/tests/hostile` drew one of 48,896 loopback networks, and used port 27000, as the scripts in `scripts/repro` do.
With a dozen of each at once, a clash was to be expected in one or two full runs of a hundred. None was seen.

The tests now draw their port too, from a range that the scripts do not use.
