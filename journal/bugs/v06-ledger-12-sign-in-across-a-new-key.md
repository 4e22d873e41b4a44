# A change of the signing key refused sign-ins

**Found by** an independent check of clients' requests under faults.

**How it showed.** Between the restarts of two control hosts, over half of the launches were told that they were not begun in this browser.

**Cause.** The nonce was made of the signing key.

**Fix.** It is made of `fleet.secret`, which all control hosts must share anyway.

**Test.** `operations.launches`.

**Cost.** A sign-in that begins at a control host of 0.6.0 and ends at a newer one, or the reverse, is refused once.
