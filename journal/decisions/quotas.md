# Quotas

**Problem.** In a trial, one beamline filled the cluster, and the next stored no frame.

| Who refuses | For it | Against it |
|---|---|---|
| Servers, at the offer, from counts that voters send them | A refused write costs no network and no disk. | The counts lag: a beamline at 10 GB/s passes its quota by 10 GB for each second. A server cannot tell a retry of a stored chunk from a new one, and must not refuse that. |
| **The log, as it commits** | It is exact. Retries and healing are claims on committed IDs, and never reach the check. It is the path of `seal`. | A refused write has crossed the network and been synced three times. |

The rule already reads and changes the totals of every run around a new chunk, so a quota adds one lookup for each such run, and no count of its own. Retiring and evicting give room back
with no code at all. It is checked at the third claim alone. A check at the first would free copies sooner, but many first claims fit where only one third does.

**How it gets into the log.** A plain command would be lost by `recover`, and a beamline would be unbounded just when the cluster is weakest. So a quota is signed and kept by every server, as
[revocations](limited-keys.md) are, and any voter proposes those that its log lacks. A serial number makes that idempotent, and a removed quota stays as a serial with no bound.

**A bug on the way.** The receiver set aside any spooled message whose error was not transient. That would have stranded every frame beyond a quota, and every frame of a key that had expired.
