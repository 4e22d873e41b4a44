# More renewals that Chromium refuses replaced a good certificate

**Found by** an independent test of the fix of [access/10](access-10-bad-certificate-replaces-good.md).

**How it showed.** A relay took a certificate with its name only in the common name, one whose key may not sign, and a broken chain from a campus CA. `doctor` passed the first.

**Cause.** GnuTLS and curl fall back to the common name. Key usage was not read. With a CA that the host does not know, only one kind of broken chain was known.

**Fix.** A leaf needs a subjectAltName and the right to sign, in a renewal and in `doctor`. A chain that the host does not trust must lead, link by link, to the old one's CA.

**Test.** `Renewal.KnowsWhatChromiumAsksOfALeaf` and `ACaThatTheHostDoesNotKnowMustStayTheSame`.

**Cost.** A move between two CAs that the host does not know waits for a restart, or for the old certificate's end.
