# Two names of one bucket passed for two places

Found by an independent test of the fixes to archives.

**How it showed.** A rule that demanded two archives evicted with one.

**Cause.** Only folders had an identity.

**Fix.** `tier` writes an empty object of a random name through one, and refuses if the other shows it. That also tells two mounts of one export.

**Test.** `scripts/repro/archive/two-places-are-one-bucket`
