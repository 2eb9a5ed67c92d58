# A file in UTF-16 could not be read back

Found by an independent test of the clients and connectors.

**How it showed.** Outside a transaction it was stored without its byte order mark.

**Cause.** Python's text wrapper writes that mark only to a file that can seek.

**Fix.** An upload says that it can, but only to a text wrapper that is being made. Saying so to all would mislead those that do seek.

**Test.** `test_text_begins_with_its_byte_order_mark`
