# A second place could not stand in for the first

Found by an independent test of archives.

**How it showed.** Readers never turned to it. If it had another layout, `archive RUN SECOND` failed too, and the run was `unavailable` for ever.

**Cause.** The log knew one place and one manifest.

**Fix.** [The log records every place](../../decisions/every-place-counts.md).

**Test.** `scripts/repro/archive/second-place-cannot-take-over`
