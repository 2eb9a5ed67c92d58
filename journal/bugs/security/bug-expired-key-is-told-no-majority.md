# An expired key was told `no-majority`

**Found** by an independent test of keys and quotas. Three of five founders had handed on their seats. On a healthy cluster, a new client with an expired key was told to try again.

**Cause.** It took the word of most voters, and a lapsed key is given no map by which to find them.

**Fix.** A founder's word counts from its server's port too, if the stream's certificate is that server's.

**Test.** `most_founders_expire_a_key_though_they_have_no_seats`.
