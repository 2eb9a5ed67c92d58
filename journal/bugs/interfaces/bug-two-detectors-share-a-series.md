# Two detectors shared a series

**How it showed.** Found by an independent test of the receiver. Two V1 detectors with shared receivers and one `--run` had their series 1 stored as one.

**Cause.** Connections that stood at one moment shared a name, whichever detector they led to.

**Fix.** A connection's token ends in a hash of its detector's address, or of `--detector`, and it proves itself only against tokens with the same. A loopback address includes the host's name. A token of 0.3.0 names no detector and matches any, so that an upgrade splits no series. Two detectors with one private address still need `--detector`.

**Test.** `scripts/repro/interfaces/two-detectors-share-a-series`.
