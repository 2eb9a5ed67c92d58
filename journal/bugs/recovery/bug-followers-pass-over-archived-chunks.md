# Followers passed over chunks that only an archive had

**Found by** a review of the doubtful runs.

**How it showed.** After a decision, an archived run was read and listed whole, but followers and groups got its lost chunks only when it was evicted.

**Cause.** On its way into a successor's commits a follower searched only the evicted runs.

**Fix.** It is also given the archived runs that are short. No follower gets that far before the decision, so the decision needs no place in the feed. It does send the run's groups back to their start.

**Test.** `chunks_that_only_an_archive_has_are_followed_and_dealt`. `no_id_that_has_a_copy_becomes_unreadable` no longer spares followers.
