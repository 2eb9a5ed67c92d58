# A mistake in the gateway's file of access keys kept removed keys alive

**How it showed.** An operator took a line out of `--access-keys`, and that access key went on working. Another line had a typo, or named a key whose file had been deleted.
If the mistake was an old one, the gateway said nothing.

**Cause.** The file was taken whole or not at all.

**Fix.** A key whose line is gone or changed is dropped before the rest is parsed. A mistake now only keeps new keys out.

**Test.** `test_a_mistake_in_the_access_keys_keeps_no_removed_key_alive`
