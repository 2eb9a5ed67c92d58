## Fix

The first idea was for a shut successor to give no generation. That mends one path of three: its holders note the high generation too, and so do its voters' tables, and a reader with no majority asks both.
Neither can tell the reader that the successor never opened. So the client, where all three meet, gives generation 0 with any unconfirmed placement whose generation is a successor's. Inside the client the real number still orders the leads.

## Cost

In a cluster that has ever been recovered, every unconfirmed answer has generation 0, even after the successor has opened. Its holders are given as before.
The checker's *one-placement* now takes 0 for no generation, as the outside check's judge always has.

## Test

`a_successors_generation_is_given_only_if_it_is_confirmed` has the three paths. `a_shut_successor_gives_no_generation_above_those_of_a_log_that_may_be_live` takes a real successor's answer through the same rule.
