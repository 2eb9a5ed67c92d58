# `recover` after new keys dropped every quota

**Found** by an independent test of upgrades and recovery. It exited 0 with no word of them, even from a table that had them.

**Cause.** A successor took its quotas only from the servers, which drop an earlier authority's orders.

**Fix.** It keeps its table's quotas, and `into_successor` names every field of the state. Servers keep void quotas in their file, unsigned, and `recover` names those that the log lacks. It does not sign them, since a stolen key may have made them.

**Test.** `a_successor_keeps_the_quotas_of_its_table`, and the three `every_order_is_kept_or_named_…` tests.
