# A recorder took any certificate that loaded

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A renewal with the file of another host shut every student out of the recordings, where a relay keeps its old certificate.

**Cause.** The recorder had a loader of its own.

**Fix.** It judges a new certificate by the relay's test.

**Test.** `operations.shutting_out`.
