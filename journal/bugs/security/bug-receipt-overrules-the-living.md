# A receipt counted for more than a majority, or than three true copies

## How it showed

By reading the change that brought [receipts](bug-false-record-for-a-reader.md), and then in tests.

1. While the voters were slow or the holders busy, a reader took one server's bytes on a receipt, even if a majority had just located other bytes. That needs no thief: a server that returns after
   `recover --lost` keeps its copy and its receipt, although the ID may have been written again. A thief could replay the receipt of a retired chunk, and a former voter's key could sign a new one.
2. A successor log took a receipt that came unasked, before the other servers had reported. So a former voter's key could fill an ID first, and its three true holders got `conflict`.
   Before receipts, two of them overruled it.
3. A reader kept one record for each generation. A thief that named the true chunk and generation with false holders hid the holder in reach, and the read was `unavailable`.

## Cause

A receipt shows that somebody who once was a voter signed for these bytes at some time. It was taken for the present word of the log. It says nothing of the holders.

## Fix

A receipt counts only when there is nobody better to ask. A reader looks at it only with no majority in reach, and if none has located the chunk. A successor takes it only once the servers in touch have reported,
which is when its healer asks. A reader tries each list of holders that it is told of, which is at most one for each node, and also asks the servers that have said that they hold the chunk.

## Cost

As before receipts, a reader whose voters are only slow needs two servers' word.

## Test

`a_receipt_does_not_overrule_a_majority_that_is_in_reach` and `a_true_chunk_with_false_holders_does_not_hide_the_holder_in_reach` in `crates/client`.
`a_receipt_does_not_forestall_the_honest_copies_of_servers_in_touch` in `crates/placement`.
