# A file in UTF-16 could not be read back

Found by an independent test of the clients and connectors.

**How it showed.** Outside a transaction it was stored without its byte order mark.

**Cause.** Python's text wrapper writes that mark only to a file that can seek.

**Fix.** An upload says that it can while it is empty. A seek still raises. Saying so only to a wrapper that could be seen on the stack missed pandas, as an independent attempt to break it found.

**Test.** `test_text_begins_with_its_byte_order_mark`, `scripts/repro/python/pandas-utf-16-cannot-be-read-back`
