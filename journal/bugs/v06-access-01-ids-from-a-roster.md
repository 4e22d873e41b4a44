# A student from a roster with CRLF could not be revoked

**Found by** an independent test of access.

**How it showed.** `revoke` printed "1 revoked", and the student watched on.

**Cause.** `ticket` signed the id with its carriage return, and `revoke` refused to take one.

**Fix.** One function checks an id and drops its line ends, for `ticket`, the API and `revoke`. Relays and recorders pass over all that cannot be seen around the id in a ticket, so links that exist are reached too.

**Test.** `operations.shutting_out`.

**What failed.** At first the commands dropped a byte order mark too. A second independent test showed that a new link then escaped a revocation of 0.6.0, that this could not be undone by name, and that relays of 0.6.0 missed a new one. Links now keep the mark, and `revoke` takes the id both with it and without.

**Cost.** A token whose `sub` is blank or has over 255 bytes is refused, since it could not be revoked.
