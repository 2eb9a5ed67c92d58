# A large file's parts hid its folder from fsspec

**Found** by a review of the Python package. `ls` left out a folder that `info` knew, so `find` and a recursive `get` skipped its files in silence.

**Cause.** A listing skips the rest of an inner folder after a page that ends in it. That page could end among hidden parts or removed files, before anything had shown the folder.

**Fix.** It skips only a folder that it has given. The S3 gateway did so already.

**Test.** `test_a_page_that_ends_among_hidden_parts_hides_no_folder`
