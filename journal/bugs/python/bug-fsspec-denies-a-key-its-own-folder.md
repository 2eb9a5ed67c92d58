# fsspec denied a key its own folder

## How it showed

Found by an independent test of keys and rights. `glob` and `isdir` raised `Denied` on the key's own prefix.

## Cause

`info` located the folder's name, which lies outside the prefix.

## Fix

After `Denied` it tries the listing, which any other key is denied too.

## Test

`test_a_limited_key_sees_its_own_folder_and_no_other` in python/tests/test_fsspec_transactions.py.
