# fsspec opened a folder as an empty file

**Found** by an independent test of the connectors. Reading a name that was only a folder gave no bytes, and no error.

**Cause.** `open` took the size from `info`, and never looked at the type.

**Fix.** It raises `FileNotFoundError`, as `cat_file` does.

**Test.** `test_a_folder_cannot_be_opened`, and `scripts/repro/python/fsspec-opens-a-folder-as-an-empty-file`.
