# A small read stayed with a frozen holder for 6 s

**How it showed.** In a test of the fetcher, two holders were sending replies of 32 MB when a small chunk was asked of the third, which froze. Nobody else was asked for 6,010 ms.

**Cause.** Since [c154b685](bug-hedged-reads-fill-the-link.md), a hedge went only to a holder that was idle or had finished a reply meanwhile. A large reply can take seconds, though a small one can pass it on a stream of its own.

**Fix**, in `links/src/fetcher.rs`. A holder that owes only large replies gets one small hedge. The test is `a_small_read_leaves_a_frozen_holder_while_the_others_send_large_replies`.

## Still open

The wait for a silent holder shrinks only with further small replies, and not with time. So after slow replies, the next reads wait up to 1 s for a frozen holder, however much later they come.
