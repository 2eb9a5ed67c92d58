# A text file was stored after a failed write

Found by an independent test of the clients and connectors.

**How it showed.** A line could not be encoded, or the iterator of `writelines` raised. The program went on, and the file was stored without that line.

**Cause.** Only the binary `write` spoiled a file.

**Fix.** A text file's `write`, and both kinds of `writelines`, do too.

**Cost and limits.** `fsspec.open` adds a text wrapper of its own, whose errors of encoding the driver does not see.

**Test.** `test_a_file_that_lacks_a_line_is_not_stored`
