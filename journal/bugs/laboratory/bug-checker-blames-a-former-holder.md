# The checker demanded a chunk of a server that had handed it on

**How it showed.** Seeds 7710174, 23002392 and 23009951 broke `holder-serves` at 93d5ffc6.

**Cause.** A copy moved with no fault, as copies do to return to distinct racks. Then all three of the chunk's new holders were wiped at once, which no chunk has to survive.
The checker knew only of moves that a fault explains.

**Fix.** A former holder is excused if no good copy is left anywhere, and each of the last three holders was last harmed before the read ended. The move then came before the read.
Excusing it whenever the later holders were out of reach would have voided the promise, since a holder in a minority is replaced too.

**Test.** `a_former_holder_is_excused_only_if_all_three_later_ones_were_destroyed_before_the_read` in lab/check.
