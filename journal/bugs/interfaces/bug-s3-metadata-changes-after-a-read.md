# An object's metadata changed after a read had shown it

Suspected from reading the code, and then shown on real processes.

**How it showed.** Uploads of the same bytes with different metadata raced. One HEAD gave the metadata of one upload, and the next that of another. An object that was stored with `If-None-Match` under a nearly full quota also took the metadata of a later upload.

**Cause.** Readers take the [draft](bug-s3-acknowledges-metadata-that-it-drops.md) until there is a final chunk, and an upload could write a final chunk with other bytes than the draft had.

**Fix.** The final chunk is always a copy of what readers see. An upload that wants other metadata than a draft has revises the draft before it commits. It first writes a challenge, and revises only if the object is still absent then. So a reader who finds no challenge has seen what stays, and one who finds an open challenge settles it.
Letting the first draft win is simpler, but gives an acknowledged upload the metadata of one that was refused.

**Cost.** An upload makes about six more lookups for each of metadata, tags and attributes that it has. Each revision leaves two more hidden chunks. A key that cannot write gets 503 while a challenge is open, which lasts if two uploads died at that point, until a writer reads or repeats it.
After 256 failed uploads of the same bytes to one key, each with other metadata, that key gets 503 for those bytes. An upload that another overtakes may get that one's metadata, even if that one then fails. Earlier objects read as before.

**Test.** `test_a_reader_sees_one_set_of_metadata_while_uploads_race`, `test_a_lock_keeps_its_metadata_when_its_bytes_are_uploaded_again` and `test_an_object_never_shows_the_metadata_of_refused_uploads` in `python/tests/test_s3_side_chunks.py`.
