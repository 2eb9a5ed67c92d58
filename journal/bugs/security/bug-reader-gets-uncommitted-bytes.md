# A reader with a made-up record got uncommitted bytes

**Found by** an independent audit of the documents. A client that sent `ReadCommitted` with the right ID, size and digest got a copy that was never committed.

**Cause.** A holder that had not heard of a commit [took the reader's record](../consensus/bug-unacknowledged-chunk-in-a-minority.md) for it.

**Fix.** Such a holder demands a voter's receipt. The reader shows the one that another holder gave it, or asks the voters in its reach, who sign from their own tables and need no majority. Meanwhile it tries the other holders. Servers and admins need none, since their keys read any copy.

**Not chosen.** A signature on every record would cost each read. To refuse outright would deny committed chunks in a minority.

**Cost.** Only a read that comes before the holder has the verdict takes the further round trip. A reader that has a record from an earlier listing, and can now reach no voter and only such a holder, gets `unavailable`. An acknowledged chunk's first three holders all have their notes.

**Test.** `a_reader_with_a_made_up_record_gets_no_bytes`, and on real processes `a_reader_that_says_a_chunk_is_committed_gets_no_bytes_that_never_were`. The simulator's writers now try this on their refused chunks, under the rule *only-committed-bytes*.
