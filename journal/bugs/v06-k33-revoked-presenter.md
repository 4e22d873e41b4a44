# A revoked instructor can still present (open)

**Found by** a review of the manual.

**Cause.** A presenter's key follows from the lecture's id alone, and ingest hosts know of no revocations.

**What to try.** No fix has been tried. A link from a sign-in could carry the instructor's revocation ids under its key, for ingest hosts to look up in the bulletin.
That a revoked student can use a course link cannot be fixed, since such a link names nobody.

**Test.** `operations.shutting_out`, marked `revoked-presenter`.
