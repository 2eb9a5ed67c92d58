# Bug 79: after 36 idle minutes a writer flooded its own slow link

**How it showed.** After a pause of 40 minutes, a writer whose link crawled sent 6 to 12 bytes for each byte. After 10 minutes it sent 1.03.

**Cause.** A server repeated the stamp of a writer's last data for ever. Stamps are 32 bits of microseconds, so after 36 minutes the writer took it for
the future, and every report confirmed all that was still queued.

**Fix.** A server leaves the stamp out once it is a minute old.

**Cost.** None. The field was optional already.

**Test.** `a_writer_whose_own_link_crawls_keeps_its_queue_short_after_a_long_pause` in crates/transfer/tests/network/faults.rs.
