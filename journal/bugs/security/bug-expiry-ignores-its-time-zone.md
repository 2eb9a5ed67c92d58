# `--expires` dropped a time's offset

**Found** by an independent test of keys and quotas. A key issued for `08:00:00.123456+09:00` worked for nine hours more.

**Cause.** `humantime::parse_rfc3339_weak` ignores a positive offset after a fraction.

**Fix.** The `time` crate parses it, and applies any offset. A time with no zone is still in UTC. Keys that were issued before keep the time that `keys list` shows.

**Test.** `a_time_is_in_its_own_zone_or_else_in_utc`.
