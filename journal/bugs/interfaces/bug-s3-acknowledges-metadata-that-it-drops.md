# Uploads got 200 and lost their metadata

Found by an independent test of the S3 gateway.

## How it showed

Uploads that raced with a seal, or whose folder had over 207 bytes, never had their `x-amz-meta-` headers.

## Cause

Metadata was written after the object, and a refusal of it counted as success. Metadata, attributes and tags each had their own rule.

## Fix

`side_chunks.rs` has one rule for all three. They are written first, named by the object's digest and a conditional write's token. What has no room for its name is refused.

A name with the digest alone would give a lock the metadata of a writer that lost it, and give an upload that of an earlier refused one. The token and a final chunk after the object prevent those. An upload with no metadata looks for that of a failed upload of the same bytes, and hides it.

## Cost

Every upload makes up to three lookups at once before it commits. A read looks up two hidden names at once in place of one. rclone always sends metadata, so it cannot write to a folder of over 207 bytes.

## Test

`test_an_upload_that_meets_a_seal_has_its_metadata_or_is_absent`, `test_an_upload_with_no_metadata_gets_none_from_one_that_failed` and `test_what_has_no_place_in_a_long_folder_is_refused` in `python/tests/test_s3_side_chunks.py`.
