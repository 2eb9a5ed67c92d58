# An empty folder from S3 stopped fsspec's recursive reads

An independent test of the connectors found it. S3's clients mark an empty folder with an ID that ends in a slash. `ls` showed the folder, but `isdir` denied it, and `get(recursive=True)` raised `FileNotFoundError` halfway.

`info` took a path for a folder only if something lay within it, and the marker did not count. It now does, and `ls` of such a folder is empty.

The test is `test_a_folder_with_only_its_marker_is_empty`.
