# After a power cut, voters waited 3.5 s for a wiped one (open)

**How it showed.** Seed 22003583 breaks `no-majority-has-cause`, at bdf74079 and ac1bdd16. It was the only such one of 4,700 new seeds. No chunk was lost.

**What its log shows.** One of five voters is wiped, and five hosts are paused and lose power. They go on at 7.5 s. Two voters wait for the wiped one until 10.7 and 11.0 s, where the checker allows 9.5.
Whether the voters or the checker are wrong is not known.
