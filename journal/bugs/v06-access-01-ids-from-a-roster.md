# A student from a roster with CRLF could not be revoked

**Found by** an independent test of access.

**How it showed.** `revoke` printed "1 revoked", and the student watched on.

**Cause.** `ticket` signed the id with its carriage return, and `revoke` refused to take one.

**Fix.** One function drops what cannot be seen around an id, for `ticket` and `revoke`. Relays and recorders apply it to the id in a ticket, so links that exist are reached too, and so is what was revoked under its exact bytes.

**Test.** `operations.shutting_out`.

**Cost.** A token whose `sub` is blank or has over 255 bytes is refused, since it could not be revoked.
