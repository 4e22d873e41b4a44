# A hall with two addresses has no backup

**Found by** a reading of the manual against the promises. It is open.

**How it shows.** The later of a hall's two outputs is turned away if it comes from another IP address, as over a second uplink.

**Cause.** All presenters of a lecture have one key, so only the address tells a hall's backup from [a stranger's](../presenters-page.md), which would be shown whenever the presenter stalled.

**What to try.** Nothing was built. Both outputs could carry a name for their hall, which needs a new form of address.

**Test.** `ingest.AnEncoder.TakesTheBackupOfAHallThatHasTwoAddresses`, which is expected to fail. Its calls are those that `TakesABackupOnlyFromItsPresentersAddress` wants refused, so a fix must give them that name.
