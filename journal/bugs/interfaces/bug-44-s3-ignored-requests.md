# The gateway answered 200 to writes that it did not carry out

## How it showed

`scripts/repro/interfaces/s3-rename-stores-empty-object`: a rename and a presigned copy bound their keys to no bytes, and a checksum in a URL was ignored. So
were unknown checksum algorithms and many fields of a form, and a part with no upload's name became the whole object.

## Cause

`s3s` takes any `PUT` that it does not know for a plain one. The gateway refused a list of headers, and accepted everything else.

## Fix

The list is now of what a write may say (`crates/s3/src/asked.rs`). A parameter that does not belong to the operation is refused. The `x-amz-`
parameters of a URL and fields of a form become headers, and each header is heeded or refused.

A form's `tagging` field cannot be refused, since `test_post_object_tags_authenticated_request` is in our pinned list of ceph/s3-tests. So its tags are kept in a hidden chunk beside the object
(`crates/s3/src/tags.rs`), and `GetObjectTagging` gives them back. Tags with a CDATA section are refused: the XML reader skips its text, so they were kept empty. So is a carriage return, which came back as a line feed.

## Cost

A client that adds a harmless `x-amz-` header which the list lacks gets 501, with the header's name. So do storage classes other than `STANDARD`, and
`x-amz-expected-bucket-owner`. A form with tags takes one more write. If that fails it gets 503, and the object has no tags until the form is sent again.

## Test

`test_a_write_that_is_not_carried_out_is_refused_and_binds_no_key` and `test_a_forms_fields_are_heeded_or_refused_like_headers` in
`python/tests/test_s3.py`. So is `test_a_forms_tags_are_kept_or_refused`.
