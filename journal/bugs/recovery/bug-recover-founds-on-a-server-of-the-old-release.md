# `recover` founded the log on a server of the old release

**Found by** an independent test of upgrades.

**How it showed.** That server had been off during `upgrade finish`. Its voter stopped at the inherited activation, and every `recover` waited in silence.

**Cause.** The choice of the founder ignored versions, and a founder that lost its lead was never replaced.

**Fix.** A server that has saved the last activation is preferred. If the founder fails at any step, another is tried, and each wait says for whom.

**Test.** `scripts/repro/recovery/recover-founds-on-a-server-of-the-old-release`, which needs release 0.3.0 and so is not in CI.
