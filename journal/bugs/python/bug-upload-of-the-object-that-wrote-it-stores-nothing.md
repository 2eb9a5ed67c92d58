# Uploading the object that wrote a file stored nothing

**Found** by an independent test of the clients. A program followed the advice of an error, and bound an empty file to the ID.

**Cause.** The object stood at its end.

**Fix.** A source that has a position above 0 and nothing after it is refused, and the advice says to rewind. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_source_that_stands_at_its_end_is_refused`, in python/tests/test_retried_uploads.py.
