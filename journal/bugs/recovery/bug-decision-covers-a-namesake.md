# `--adopt mx/run7` gave up `mx/run70/` too

**Found by** a review of the doubtful runs.

**How it showed.** The other run was closed, and its lost chunks were `not-found`.

**Cause.** The prefix was taken as text.

**Fix.** A prefix with no last slash that matches several known runs is refused. If it names the only one, it gets its slash, since a namesake may be wholly lost.

**Test.** `scripts/repro/recovery/decision-covers-a-namesake`.
