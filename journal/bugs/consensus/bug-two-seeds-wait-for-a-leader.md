# A majority that is up can stay without a leader (open)

Of 4,700 new seeds between 22000000 and 22009999, two broke `no-majority-has-cause`. Both fail at bdf74079 too. No chunk was lost.

| Seed | What its log shows | What is not known |
|---|---|---|
| 22003197 | Of three voters, the leader is cut off while it adds a learner. The other two are connected again from 8.9 s, and elect nobody until it returns at 29 s. The machines are overloaded. | Why. It fails at 61bdb608. At ac1bdd16 its history names the learner, and the checker excuses the refusals. |
| 22003583 | One of five voters is wiped, and five hosts are paused and lose power. They go on at 7.5 s. Two voters wait for the wiped one until 10.7 and 11.0 s, where the checker allows 9.5. | Whether the voters or the checker are wrong. It fails at ac1bdd16. |
