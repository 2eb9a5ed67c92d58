# A brief MTU fault turned batching off until a restart

**How it showed.** 35 s after a writer's MTU was mended, 40 MB took 28,768 sends in place of 728, and 1.3 s of processor time in place of 0.08, on virtual cards.

**Cause.** The first run of datagrams that the kernel refused turned UDP segmentation off for good, and for every destination.

**Fix.** Nothing is turned off. A refused run goes as single datagrams, and the next is tried as a run. A timer would have brought batching back too, but one server's narrow route would then have slowed what is sent to all the others.

**Cost.** While the fault lasts, each run costs up to three refused system calls beside its single datagrams. Under such a fault the same 40 MB took 2.6 s of processor time, with every datagram cut in two.

**Test.** The two in `crates/net/src/datagram/outflow.rs`, seen to fail before the fix.
