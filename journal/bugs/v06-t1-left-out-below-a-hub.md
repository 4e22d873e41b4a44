# A relay below a hub was left out, and kept its members

**Found by** a review of the tests that had become kinder (T1).

**How it showed.** In a sweep of breaks of 1,500 to 1,750 ms, a relay below a hub was always left out of a declaration. Up to 1,650 ms its member could count again with no key. Directly below the encoder it never happened.

**Cause.** Only the root held declarations back while a silent child's session lived. A hub skipped that child after 1.45 s, and the session lasts 1.7 s.

**Fix.** A hub holds back as the root does.

**Test.** `Session.CostsAKeyWheneverADeclarationHasLeftItsRelayOut`.

**Cost.** The common frame waits about a quarter of a second longer for a relay that is lost below a hub. Neither holds back a common frame that is over 3.3 s old, but [ends the session](v06-k18-sick-relay-drops-all-members.md) then.
