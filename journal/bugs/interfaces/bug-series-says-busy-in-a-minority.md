# A series can say `busy` for too long in a minority

Open. Seed 332, run as a series, breaks *minority-refuses*: frames put 2.1 s after a cut get `busy`, not `no-majority`. As chunks the seed passes.

The likely cause is that a chain shares an early `busy` with every pack that waits, however young. If each tried by itself, some would be refused too late.
A fix would tell the client how long a pack has already waited, which its core takes and its API does not.
