# A server said that it followed a new log before it had saved the map

**Found by** a check of the changes to recovery.

**How it showed.** By reading: after a power cut the founder could have founded the log anew.

**Cause.** The answer waited only for the disks' binding, which the promise has saved already.

**Fix.** It waits for the map's save to end too. A full disk that refuses the map does not hold the recovery up.

**Test.** `a_server_says_that_it_follows_a_successor_only_once_it_has_saved_the_map`.
