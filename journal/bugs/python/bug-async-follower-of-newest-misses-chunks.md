# An asyncio follower of the newest missed chunks

**Found** by an independent test of the client libraries. What committed between `follow` and the first `anext` never came.

**Cause.** It was an async generator, and took its place at its first step.

**Fix.** It takes its place in the call, which blocks for that. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_follower_of_the_newest_begins_in_its_call`, in python/tests/test_retried_uploads.py.
