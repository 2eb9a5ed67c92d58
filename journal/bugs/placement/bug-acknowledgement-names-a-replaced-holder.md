# An acknowledgement can name a holder that was just replaced (open)

## How it showed

Found by an independent audit of the documents. Two puts of the same bytes race, a copy is moved just then, or a claim is over 10 s late. The record then names another holder than the acknowledgement does.

## Cause

The record can change between the last confirmation and the return of the put.

## Fix

Open. No fix has been tried.

## Test

None.
