# A text file was stored after a failed write

Found by an independent test of the clients and connectors.

**How it showed.** A line could not be encoded, or the iterator of `writelines` raised. The program went on, and the file was stored without that line.

**Cause.** Only the binary `write` spoiled a file.

**Fix.** A text file's `write`, and both kinds of `writelines`, do too. `fsspec.open` gives that text file in place of its own wrapper.

**Cost and limits.** Each write of text is a call in Python. A text wrapper that the program or a cache's own `open` adds still keeps its errors of encoding to itself.

**Test.** `test_a_file_that_lacks_a_line_is_not_stored` and `test_a_url_is_not_stored_if_an_error_of_encoding_leaves_its_block`.

**Closed by [the writing path](../../decisions/python-writing-path.md).** The text wrapper of `fsspec.open` is no longer patched, so this holds for `fs.open`.
