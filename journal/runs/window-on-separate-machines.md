# The clocked window and the lanes, on separate machines

## The question

The window follows one-way delays, and lanes send from several ports. On one machine, all hosts share a clock and a kernel, and nothing is reordered on the way.
Do both still work between machines, at least as well as f7c1d65's rate controller, and does goodput double when the machines do?

The smallest cluster that can say has 6 servers' machines, and then 12.
