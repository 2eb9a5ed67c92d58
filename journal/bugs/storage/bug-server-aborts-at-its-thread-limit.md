# A server aborted at its limit on threads

**Found by** an independent test of the limits.

**How it showed.** Healthy servers with 64 disks and a tenth of their limit to spare aborted under plain load, three to five of five at once.

**Cause.** Each of a store's queues started its first thread with its first job, and asserted that it could. Busy queues had taken all that were left.

**Fix.** Each queue gets one thread when the store opens, or the server does not start, and says why. Further threads are a help that it can do without.

**Cost and limits.** An idle disk has six threads, or seven if it is hard. Extra threads never end, so at the limit a server may be unable to take a seat, which then goes to another.

**Test.** scripts/repro/storage/server-aborts-at-its-thread-limit.
