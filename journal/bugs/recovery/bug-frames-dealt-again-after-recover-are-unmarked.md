# Frames that were dealt again after `recover` had no mark

**Found** by an independent test of series and groups. A worker got its 20 flushed chunks again, none of them `redelivered`.

**Cause.** All beyond a group's frontier was granted as new.

**Fix.** A successor notes its newest inherited or adopted commit, and marks every grant up to there. It cannot know which groups there were, so a group that is founded later gets those marks too.

**Test.** `a_successor_deals_everything_again_and_marks_what_it_has_inherited` and `adopted_commits_count_as_inherited_and_new_ones_do_not`.
