# Fast hosts: 20 GB/s from a writer, and 15 into a server

**Problem.** `national-lab.toml` needs both. Whole clusters on 32 cores had shown 4.7 to 9 GB/s, but they filled the machine, so nobody knew what stops one process.
The simulator allowed a server 6 GB/s.

**Method.** [One part runs among cheap peers](../runs/one-part/README.md), on 32 virtual Zen 3 cores, which saturate near 26 busy ones. Nothing is kept, so **no figure here is durable**.
Figures are of single runs unless said.

## The serial part of receiving

A temporary patch timed the event loop's deliveries for a second, at 11 GB/s.

| | Runs read | Runs that the core heard | In deliveries, ms |
|---|---|---|---|
| Without joining | 185,000 | 185,000 | 369 |
| With joining | 187,000 | 60,000 | 270 |

So a run that the core hears costs 0.8 µs. Of the rest, about 55 ms are 9,000 control datagrams, which leaves 0.9 µs for each run that was read, with the copies of data that overtook its offer.
The simulator charges its loop those two figures, as 11% and 12% of `datagram_in`. It had guessed a fifth of all receiving, which is 3.1 µs, and had let lanes share control datagrams too.
