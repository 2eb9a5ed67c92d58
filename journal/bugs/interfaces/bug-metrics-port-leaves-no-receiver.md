# A port in use left a beamline without a receiver

**How it showed.** Found by an independent test of the receiver. After a stop beside a hung spool, the next receiver exited 2 for its `--metrics` port.

**Cause.** The thread that waited for the disk kept the listener, and a port in use was bad input.

**Fix.** The metrics' thread has a table of descriptors to itself, so the port goes with it. A port in use or a missing address is tried again every second, while images are taken. In the same spirit, the detector's last addresses stand while its name server is away.

**Test.** `test_no_image_waits_for_the_metrics_address`. It replaces a test that expected exit 4 for a missing address.
