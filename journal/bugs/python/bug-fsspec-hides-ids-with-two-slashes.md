# fsspec hid IDs with two slashes

Found by an independent test of the clients and connectors.

**How it showed.** fsspec stored `run//1`, and then left it out of `ls`, `find` and a recursive `get` in silence. `get` wrote `d/a` and `d/./a` to one file.

**Cause.** Such an ID is no path, and the listing dropped it.

**Fix.** fsspec writes no ID with a name that is empty, `.` or `..`. If another client has written one, `ls` and `glob` warn, and `find` and what is built on it raise `BadInput`.

**Test.** `test_an_id_that_is_no_path_is_not_left_out_in_silence`
