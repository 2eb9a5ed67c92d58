# A kept table could hide an order

**Found by** a review of the election.

**How it showed.** By reading: after a false `resume`, a table and the servers' catalogue have different entries under one number. The successor then lacked a seal or a retirement.

**Cause.** It passed over the catalogue's entries by their numbers.

**Fix.** From version 2 on it takes every order that the table has not reached, whatever its number, so both histories' orders hold. Comparing digests, and then dropping the table, would have changed a message and lost the table's records. A decision that is passed over only keeps a doubt.

**Test.** `an_order_is_inherited_although_the_table_has_another_under_its_number`.
