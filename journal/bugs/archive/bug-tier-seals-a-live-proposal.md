# `tier` sealed a proposal under its receiver

**How it showed.** A trial as a new user found it. The rule in `tier --help` was `mx1/*`, and proposals lie at `mx1/PROPOSAL`. After a pause of `archive_after_s` the proposal was closed for ever. `seal mx1` closed a beamline with no question.

**Cause.** `tier` knew only times of commits.

**Fix.** [Clients hold their runs](../../decisions/holding-runs.md), and the examples name scans. On a terminal, `seal` and `archive` ask if a run has others within it or is held. A script is not asked, since that would break those that exist.

**Test.** `scripts/repro/archive/tier-seals-a-live-proposal`, `scripts/repro/archive/seal-closes-a-beamline-unasked`
