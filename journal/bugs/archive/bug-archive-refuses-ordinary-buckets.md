# `archive` failed with Object Lock, and with a self-signed certificate

**How it showed.** A bucket with a default retention refused each upload. A certificate from `openssl req -x509` failed with "error sending request", although it was trusted.

**Cause.** Signed uploads had no checksum header. rustls refuses an authority's certificate from a server, and `AWS_CA_BUNDLE` was not read.

**Fix.** Every upload has its SHA-256, which the signature needed anyway. A certificate that is itself trusted, byte for byte, passes if its dates and name fit. A fault of TLS is named, and not tried again.

**Test.** `scripts/repro/archive/archive-fails-on-a-locked-bucket`, `scripts/repro/archive/archive-refuses-a-trusted-self-signed-bucket`
