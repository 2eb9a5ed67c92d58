# A revoked admin's void orders still had effects

A review of 6c978db6 staged both with real processes. Each test is in `end_to_end/revoked_admins.rs`.

| What happened | Cause | Fix |
|---|---|---|
| The revoked key ran `recover` and `retire` at a cut-off server. After the cut healed, the true admin's `recover` deleted that run everywhere, with its acknowledged chunks. | A successor inherits every server's retirements. | `recover` refuses while such a server answers, and names it. Once it is stopped and declared lost, the new log outlives its retirements. |
| Both admins revoked one key. The cut-off server then lacked that revocation, and still did 90 s later. | It had the order's hash, so nobody sent the good copy. The dismissal then dropped its own, and a server asked only when a peer's set changed. | A server that gains a dismissal asks its peers for what it lacks. |

The first fix missed a server that had yet to hear of the dismissal. We had tried also counting a dismissal that two other servers have, but its test passed without it, since the server heard first
once the cut healed. [That gap was closed later](bug-revoked-admin-at-a-cut-off-server.md#retirements).
