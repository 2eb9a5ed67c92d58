# A successor opened without the evictions of an admin whose key was revoked since

Found by an independent test of recovery and archives.

**How it showed.** As [after new keys](bug-late-evictions-are-dropped-after-new-keys.md), but it took only `keys revoke`.

**Cause.** Since [an earlier fix](../security/bug-revoked-admin-at-a-cut-off-server.md#retirements), a voter takes no dismissed admin's order on one server's word. It dropped evictions too, in silence.

**Fix.** They hold up the server's report, like those with no valid signature.

**Test.** `scripts/repro/recovery/late-evictions-of-a-former-admin-are-dropped`.
