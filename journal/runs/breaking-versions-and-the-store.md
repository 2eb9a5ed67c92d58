# Breaking versions, the store's second write and revoked servers

An engineer who wrote none of them read the changes since e084615c to versions, the store, the log's seats and servers' keys, and then used local clusters of a debug build as an operator would.
No acknowledged chunk was lost, and no voter stopped.

## Found

| What | How | State |
|---|---|---|
| [`recover` counted a revoked server that still ran](../bugs/security/bug-revoked-server-that-still-runs.md), and then neither finished nor took it as `--lost` | Nine servers. One voter was revoked, and the other four lost their folders | Fixed |
| `dev up` waited in vain for a revoked server | `keys revoke`, `dev down`, `dev up` | Fixed |
| `status` blames the MTU for a revoked server that still runs | Five of six calls | Open, in the same bug file |
| The salt of a log with no seat comes from one header, whose checksum then proves nothing. If the number or the checksum in the newest segment's first header has rotted too, the salt is wrong, and the log reads as empty, as every such log did before | Reading only | [Mended later](../bugs/consensus/bug-lost-seat-hides-the-log.md) |

## Tried on real processes, with no fault found

- After a revocation: new and running clients, a limited key, a reader's key, a server that was off, a new server, and reads with three and with all five voters down.
- Three of five voters revoked in a row. The third command exits 5, but takes effect, and writes stop until the servers have new keys. With those the cluster was healthy again.
- `recover` with no surviving voter, and with `--force`, once the revoked server was stopped. A power cut of all servers afterwards, and `resume`.
- A cluster of 3e015efd with a sealed run, a retired run and a revoked reader was killed, and started with the new build. All 300 chunks read back, after a revocation and a `recover` too.

## Read, and not run

| Guess | Why it fails |
|---|---|
| A command that the leader proposes past the intake cannot be decoded | Only IDs, runs and the arrays by disk refuse anything in decoding, and each is checked by the same rule when it is made |
| An old entry looks checked | No earlier first byte has that bit |
| An entry that changes the seats is taken for commands | The applier returns before the check, in a successor's replay too |
| An admin activates a version that the voters lack | The voter proposes it only if every server supports it |
| The faster decoding of joined claims ends elsewhere than serde's | It has the same checks of the ID and of the count |
| A second write on a hard disk loses the note, or outlives a retirement | The new slot keeps the note, and a late copy restarts the run's sweep |
| The page of a second write is lost after the old segment was reused | Salvage takes the record as it takes one that compaction moved |
| Removing a lost seat first leaves fewer than four voters | It happens only with five or seven. A draining voter that lags can be the one removed, so a second failure before the promotion, which is the next step, stops the log until a voter returns. That was [mended later](../bugs/consensus/bug-promotion-beside-lost-voters.md#a-voter-that-only-lagged-was-removed-too) |

Hard disks were not run under faults here, and neither was an activation.
