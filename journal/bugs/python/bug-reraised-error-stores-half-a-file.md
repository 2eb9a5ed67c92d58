# An exception that was raised again stored half a file

Found by an independent test of the clients and connectors.

**How it showed.** A file of `fsspec.open` was opened in an `except` clause, and the same exception then left its block, as a future's does at each `result()`. The file was stored.

**Cause.** `close` took the exception that was handled at the opening for none.

**Fix.** It also compares how many blocks are failing with how many were at the opening. Comparing tracebacks would refuse a block that catches that exception.

**Test.** `test_the_exception_that_was_handled_at_the_opening_fails_a_block_too`

**Closed by [the writing path](../../decisions/python-writing-path.md).** No bytecode is read. Every `close()` during an exception raises.
