# A bucket over plain HTTP needed certificates

Found by an independent test of what the code assumes of devices and services.

**How it showed.** On a host with none, the only word was "builder error".

**Cause.** The HTTP client always loaded the host's certificates.

**Fix.** It loads none for `http://`, and other errors give their cause.

**Test.** `test_plain_http_needs_no_certificates`
