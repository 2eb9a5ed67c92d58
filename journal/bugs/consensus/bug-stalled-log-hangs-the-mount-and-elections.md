# A log that nobody read hung the mount and elections

**Found by** an independent test that followed public reports on other systems.

**How it showed.** With the pipe of standard error full, the mount's first failed call never returned. After the leader's death, each voter that won stopped at its line "new role".

**Cause.** Only the receiver handed its lines to a thread. Every other program wrote them where it worked.

**Fix.** Servers, the mount, the gateway and `tier` use that thread too. Two more waits for the log are bounded, at 5 s with no line taken: that of a process which is ending, and the report of a panic, which would have kept a server from its abort.

**Cost and limits.** Beyond 4,096 waiting lines, more are counted and left out. SIGKILL loses the lines that wait.

**Test.** scripts/repro/consensus/stalled-log-hangs-the-mount-and-elections.
