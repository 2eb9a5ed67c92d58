# Holds reached runs that nobody used

Found by independent tests of keys and of limits.

**How it showed.** With 129 runs under two prefixes, a key held every beamline's runs. A client whose puts were refused in 300 folders held the old runs whose eviction would have ended that.

**Cause.** A client told 128 names, and one common prefix for the rest. The server shortened them again after it had confined them to the key, and a voter merged those of all clients.

**Fix.** [Holds are in the log](../../decisions/holds-in-the-log.md). They go in pages, exactly. A refused put is never widened, and nothing is shortened once it is confined. A client of 0.3.0 still widens its own holds, within its key.

**Test.** `scripts/repro/archive/holds-reach-runs-that-nobody-uses`, and the tests in `client/src/core/holds.rs`
