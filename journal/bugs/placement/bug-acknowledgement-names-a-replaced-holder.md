# An acknowledgement can name a holder that was just replaced (open)

## How it showed

Found by an independent audit of the documents. Two puts of the same bytes race, a copy is moved just then, or a claim is over 10 s late. The record then names another holder than the acknowledgement does.

## Cause

The record can change between the last confirmation and the return of the put.

## No fix is possible

Take a writer that has received the last message that it needs, and is paused before its call returns. One of the three holders is then drained, or is cut off and suspected by another put of these bytes.

- If the log replaces that holder, the writer wakes and returns the old three. It has received exactly what it would have had nothing happened, and then it must return. One more question only makes another message the last.
- If the log waits until the writer says that it has returned, it waits for ever for a dead one. That chunk is then never healed, and no retry of it succeeds, although a majority and three healthy servers run.
- If the log waits for a time, a longer pause brings back the first case. A writer that looks at its clock can be paused just after.

What does hold is that the three were the record at a moment within the call, and each confirmed its copy after that. A replacement is itself a verified and synced copy, and the old one is freed only afterwards. So the chunk never has fewer than three.

## Test

`a_record_stays_while_its_holders_verdicts_may_be_on_their_way_to_the_writer` is expected to fail. It shows the log's half, with no client.
