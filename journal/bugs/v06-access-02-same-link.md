# A revoked link's replacement was the same link

**Found by** an independent test of access.

**How it showed.** A student who signed in again was told that the link had been withdrawn.

**Cause.** Only the API drew a serial number, and signatures are deterministic.

**Fix.** A sign-in and a hall's `ticket` draw one too.

**Test.** `operations.shutting_out`.

**Cost.** A link is about 25 characters longer.
