# A comment became an access key with an admin's rights

Found by an independent test of keys and rights.

## How it showed

The file was saved with a byte order mark, and began with `# beamlines`.

## Cause

The mark stayed in the first word, and any two words were an ID and a secret.

## Fix

`key_list.rs` drops the mark, and refuses an ID that starts like any kind of comment.

## Test

`test_a_file_reads_the_same_however_it_was_saved` and `test_two_stray_words_are_no_key` in `python/tests/test_s3_access_keys.py`.
