# A certificate with a P-521 key replaced a good one, and passed `doctor`

**Found by** an independent test of the operator's tools.

**How it showed.** After such a renewal Chromium could not load the page, and `doctor` exited 0.

**Cause.** Any kind of key was taken, and the clients of `doctor` offer more than a browser does.

**Fix.** A relay [holds such a renewal back](access-10-bad-certificate-replaces-good.md), and `doctor` fails files whose key is not RSA, P-256 or P-384.

**Test.** `Renewal.KnowsTheKeysThatChromiumRefuses`.
