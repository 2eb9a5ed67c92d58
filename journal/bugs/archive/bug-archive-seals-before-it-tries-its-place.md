# `archive` sealed a run before it had tried its place

**How it showed.** A mistyped bucket failed only after the seal.

**Cause.** The only request before the seal was a read, and `NoSuchBucket` is a 404 like that of a missing object.

**Fix.** The probe for conditional writes now comes before the seal, at every place of a rule. Telling the two 404s apart would have missed a key that may only read.

**Test.** `scripts/repro/archive/archive-to-a-mistyped-bucket-seals-the-run`
