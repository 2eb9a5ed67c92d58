# After new keys, a successor opened without an eviction that only later servers had

Found by an independent test of recovery and archives.

**How it showed.** `recover` ran while the servers that knew of an eviction were off. They started, and the log opened by itself. The run was `not-found`, and its IDs took other bytes.

**Cause.** Only the command looked for evictions with no valid signature, and only at its start. A voter dropped those that a server handed over later.

**Fix.** A shut successor takes no report from a server with such an eviction until the admin has signed it anew or forgotten it. `recover` asks for that for as long as the log is shut, and takes a new census when more servers start.

**Test.** `scripts/repro/recovery/late-evictions-are-dropped-after-new-keys`.
