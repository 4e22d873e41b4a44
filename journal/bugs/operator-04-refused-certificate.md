# `doctor` passed a renewal that the relay had refused

**Found by** an independent test of the operator's tools.

**How it showed.** The relay served a certificate with 2 days left, `doctor` said 89, and the next restart failed.

**Cause.** It judged the files, as root and with GnuTLS alone, and never looked at what was served.

**Fix.** It takes the days left from each HTTPS handshake. It loads the files with both libraries, as the relay does. With `--id` it fails if the key is absent, or if the served certificate is not the file's. That also catches a new key that only root can read.

**Test.** `operations.doctor`, `test_certificate_files_that_the_relay_does_not_serve`.
