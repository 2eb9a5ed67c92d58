# The gateway answered 200 to writes that it did not carry out

## How it showed

`scripts/repro/s3-rename-stores-empty-object`: a rename and a presigned copy bound their keys to no bytes, and a checksum in a URL was ignored. So
were unknown checksum algorithms and many fields of a form, and a part with no upload's name became the whole object.

## Cause

`s3s` takes any `PUT` that it does not know for a plain one. The gateway refused a list of headers, and accepted everything else.

## Fix

The list is now of what a write may say (`crates/s3/src/asked.rs`). A parameter that does not belong to the operation is refused. The `x-amz-`
parameters of a URL and fields of a form become headers, and each header is heeded or refused.

One thing is left: a form's `tagging` field is still accepted and dropped. Refusing it works, but fails `test_post_object_tags_authenticated_request`,
which is in our pinned list of ceph/s3-tests.

## Cost

A client that adds a harmless `x-amz-` header which the list lacks gets 501, with the header's name. So do storage classes other than `STANDARD`, and
`x-amz-expected-bucket-owner`.

## Test

`test_a_write_that_is_not_carried_out_is_refused_and_binds_no_key` and `test_a_forms_fields_are_heeded_or_refused_like_headers` in
`python/tests/test_s3.py`. `test_a_form_with_tags_is_refused` is expected to fail.
