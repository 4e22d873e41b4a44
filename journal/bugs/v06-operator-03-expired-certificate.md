# Nothing noticed an ingest host's expired certificate

**Found by** an independent test of the operator's tools.

**How it showed.** Presenters' pages could not connect, and `status` and `doctor` exited 0.

**Cause.** Only relays told of their certificates.

**Fix.** Ingest hosts and recorders report their certificates' dates. An expired one is a fault, control exports the dates, and an alert warns beforehand.

**Test.** `test_a_certificate_that_expires_is_a_fault_and_has_metrics` in `operations.hosts_health`, and `operations.alert_rules`.

**Cost.** Two series for each such host.
