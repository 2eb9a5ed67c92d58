# An acknowledgement can name a holder that was just replaced (open)

## How it showed

Found by an independent audit of the documents. Two puts of the same bytes race, a copy is moved just then, or a claim is over 10 s late. The record then names another holder than the acknowledgement does.

## Cause

The record can change between the last confirmation and the return of the put.

## Fix

Open. No fix has been tried. The holders were those of the record at some moment of the call, but any answer can be overtaken on its way. To keep the record until the put has returned, the log would have to wait for a writer that may be dead, or trust a clock.

## Test

`a_record_stays_while_its_holders_verdicts_may_be_on_their_way_to_the_writer` is expected to fail. It shows the log's half, with no client.
