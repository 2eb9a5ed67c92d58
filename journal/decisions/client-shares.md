# A share for each key

**Problem.** Every queue had a bound, but the bounds were for a stream or for everybody. One reader's key could therefore take a node.

| Attack | Why it worked | Now |
|---|---|---|
| 11 kB of requests for listings grew a voter by 940 MiB | each stream might hold 64 MiB of replies, and a client may open many | the event loop bounds all streams of a key at 64 MiB |
| Four stalled streams stopped a server's reads for 20 s | each might hold a quarter of the memory | a stream that holds nothing may start one read from a reserve |
| Reads of absent chunks became claims in the log | a missing copy was reported on the reader's word | the server first looks the chunk up, at most 50 times a second |
| Found by reading: a flood of `Status` or `Map` held the voter's thread | they were answered while the stream was being read | they wait their turn within the budget for requests |

**What is a client?** A stream is too small a unit, since streams are cheap. A role is too large. We use the key, named by a hash of the public key in
its certificate. But by default all readers share one key, so a limit for keys alone would let one stalled program stop its colleagues. Everything is
therefore shared twice: between keys, and then between one key's streams. When a key is over its budget, its *fullest* stream is closed.

**Fixed quotas or dynamic ones.** A fixed tenth for each key wastes nine tenths when there is one key, which is the usual case. We took the rule that our
model of a switch already uses: a key may hold as much as is still free. A lone key gets half, and a newcomer always finds room.

**Where to bound replies.** The cores could have stopped answering a stream with much unsent, which is gentler than closing it. But each core would then need to
hear of every reply that leaves, which costs a turn of the loop for each. One bound in the event loop covers every kind of reply, future ones too.

**What is left.** Programs that share a key can still crowd each other out with many streams. Several hostile keys take several shares. Pings and refused
requests cost processor time in proportion to the bytes sent, and only the loop's turns between streams limit that.

Tests: `replies_that_one_key_does_not_read_are_bounded_over_all_its_streams`, `a_flood_of_listings_from_one_key_holds_up_neither_another_key_nor_the_log`,
`four_stalled_streams_do_not_hold_up_a_fifth_of_the_same_key`, `no_number_of_stalled_streams_holds_up_another_key`,
`a_missing_copy_is_reported_to_the_log_only_if_the_log_names_this_server`.
