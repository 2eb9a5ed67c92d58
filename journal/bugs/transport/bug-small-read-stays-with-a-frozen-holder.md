# A small read stayed with a frozen holder for 6 s

**How it showed.** In a test of the fetcher, two holders were sending replies of 32 MB when a small chunk was asked of the third, which froze. Nobody else was asked for 6,010 ms.

**Cause.** Since [c154b685](bug-hedged-reads-fill-the-link.md), a hedge went only to a holder that was idle or had finished a reply meanwhile. A large reply can take seconds, though a small one can pass it on a stream of its own.

**Fix**, in `links/src/fetcher.rs`. A holder that owes only large replies gets one small hedge. The test is `a_small_read_leaves_a_frozen_holder_while_the_others_send_large_replies`.

## After slow replies

The wait for a silent holder shrank only with further small replies. So after slow ones, the next read waited up to 1 s for a frozen holder, however much later it came.
Now what was learnt lapses after 6 s. The test is `a_slow_reply_that_is_long_past_does_not_keep_a_read_with_a_frozen_holder`.
