# `doctor` served an expired key

**Found** by an independent test of keys and quotas. The key got every server's vitals. `doctor` exited 1, and said to start servers or open ports.

**Cause.** A server answered probes without asking a limited key for its certificate, and `doctor` ignored the voters' refusals.

**Fix.** Probes need the certificate too. With no map from a voter, `doctor` asks whether its key is denied, and exits 9 if so. That takes one more timeout when no voter is in reach.

**Test.** `doctor_serves_a_limited_key_until_it_lapses`.
