# A minority refused a chunk that was committed but never acknowledged

Fixed wherever somebody on that side knows of the commit. **Open** where nobody does.

## How it showed

`scripts/outside-check` reported `holder-serves-committed`: a holder was cut off between its claim and the verdict, and the chunk was `unavailable` on its side.

## Cause

A holder served only what it had heard to be committed, even to a reader with the record in hand. The reader asked only one voter's table, perhaps that of a voter out of reach.
And a holder whose disk had refused the note did not tell of the record that it had in memory.

## Fix

A holder with good bytes and no verdict answers `Undecided`. The reader, which fetches only with a committed record, then asks with `ReadCommitted`, and is served.
An ID has one content for ever, so the record's digest shows that these are the committed bytes. A reader that has lost its majority asks every voter in reach, and `Lookup` covers records in memory.

A voter that may be on an old disk still says nothing until it has caught up.

## What stays open

Server H stores bytes B under an ID, sends its claim, and is cut off with a reader. Nobody on that side has heard more. There are two runs:

1. The claim arrives, and the majority commits B.
2. The claim is lost. Another writer commits other bytes under the ID.

Everything on the minority's side is the same in both, for as long as the cut lasts, so it answers the same. Serving B in the second run gives an ID two contents.
So it must refuse in the first. Telling H of the commit earlier does not help, as the cut can come just before that message. This is why the acknowledgement waits for H's note.

That proves nothing for a chunk that some call has shown, as an independent audit found. `get`, `locate`, listings, followers and `conflict` could wait for the holders' notes too.
This has not been tried. The log would have to learn of every note, and a chunk whose writer and one holder have died would stay hidden until that holder is replaced.

## Cost

A new request and a new reply on streams. A read that overtakes the verdict costs the holder a second read, where it cost another holder one. The reader must
[show a receipt](../security/bug-reader-gets-uncommitted-bytes.md). A read in a minority may wait 700 ms longer before it is refused. Not measured.

## Test

`a_minority_reads_from_an_undecided_holder_if_any_of_its_voters_knows_of_the_commit` and `a_copy_without_a_note_is_served_once_the_reader_or_the_server_knows_of_the_commit`.
`a_minority_serves_a_committed_chunk_although_nobody_there_has_heard_of_the_commit` is expected to fail.
