# A bucket's renewed keys were never read

Found by an independent test of what the code assumes of devices and services.

**How it showed.** A Python process stayed `unavailable` after it had set its keys.

**Cause.** The store read them once, and was cached for ever.

**Fix.** After a failure, a store whose keys have changed is opened anew, and the call repeated.

**Test.** `test_a_client_takes_up_renewed_keys`
