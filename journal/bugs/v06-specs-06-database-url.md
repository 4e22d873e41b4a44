# The manual's PostgreSQL URL could never connect

**Found by** an independent test of the databases and the packaged service.

**How it showed.** Control exited with `root certificate file "/nonexistent/.postgresql/root.crt" does not exist`.

**Cause.** For `verify-full`, libpq 15 does not use the system's authorities.

**Fix.** The URL names them in `sslrootcert`. A default in the program would have turned every `sslmode=require` into `verify-ca`.

**Test.** `operations.failing_database` takes the URL from the manual, and connects to a server with TLS.
