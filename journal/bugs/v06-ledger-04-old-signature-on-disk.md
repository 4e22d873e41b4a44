# A new signing key left the old signature on every disk

**Found by** a record of clients' requests, and an independent test of a campus's upkeep.

**How it showed.** After the manual's steps, a host that restarted with control down could not read its bulletin.

**Cause.** Control sent no bulletin to a host that had its revision.

**Fix.** A host reports its bulletin's signature, and control sends the bulletin again if that is not its own.

**Tests.** The new key in `operations.kept_changes`.

**Not taken.** Raising the revision for a new key. A second control host that still has the old key would sign that revision too.

**Cost.** While control hosts have different keys, hosts store each one's signature in turn.
