# Two answers of the S3 gateway were not well-formed XML

## How it showed

boto3 could not page past a key with U+FFFF, nor list with such a prefix in version 1. And when the completion of an upload over 1 GiB failed, the
answer had two XML declarations, so clients could not read its error.

## Cause

XML cannot hold U+FFFE or U+FFFF, and the continuation token was the bare key. A slow completion sends its declaration at once, and `s3s` writes
another before an error.

## Fix

The token is URL-encoded, and so is a prefix that XML cannot hold. The second declaration is taken out.

## Cost

A token from an older gateway is misread if its key holds a `%`. A client that does not ask for `encoding-type=url` still gets such keys as they are.

## Test

`test_a_page_may_end_with_any_key` in `python/tests/test_s3.py`, and `a_completion_that_fails_after_its_answer_began_is_one_xml_document` in
`crates/s3/src/dialect.rs`.
