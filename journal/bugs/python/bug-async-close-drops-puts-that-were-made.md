# Closing an asyncio client dropped puts

**Found** by an independent test of the client libraries. Leaving `async with` stored none of the puts whose tasks had not yet run.

**Cause.** A call was submitted only at its task's first step.

**Fix.** It is submitted when it is made. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_close_waits_for_calls_whose_tasks_have_not_run`, in python/tests/test_retried_uploads.py.
