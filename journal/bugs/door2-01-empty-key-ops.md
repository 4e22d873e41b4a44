# A platform's key with an empty `key_ops` kept every relay from starting

**Found by** an independent test of the fix of [access/09](access-09-standard-requests.md), which caused it. It was never released.

**How it showed.** With `"key_ops": []` or `null` in the JWKS, a relay exited with "holds no RSA or P-256 signing key". 0.4.0 admitted those students.

**Cause.** Any list without `verify` was taken to forbid it.

**Fix.** An empty or null list counts as absent.

**Test.** `TicketVerifierTest.PassesOverOnlyAKeyThatNamesOtherOperations`.

**Cost.** None.
