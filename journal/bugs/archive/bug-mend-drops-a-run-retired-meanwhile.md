# `archive` dropped an inner run that was retired while it ran

Found by an independent test of archives.

**How it showed.** The new index lacked that run, whose only copy the old one had named, and `verify` passed.

**Cause.** It looked for retired runs once, before a listing that leaves them out.

**Fix.** It looks again after the listing, and begins anew if they have changed, up to eight times.

**Test.** `scripts/repro/archive/mend-drops-a-run-retired-meanwhile`
