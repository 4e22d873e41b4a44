# A hall with two addresses had no backup

**Found by** a reading of the manual against the promises.

**How it showed.** The later of a hall's two outputs was turned away if it came from another IP address, as over a second uplink.

**Cause.** All presenters of a lecture have one key, so only the address tells a hall's backup from [a stranger's](../presenters-page.md), which would be shown whenever the presenter stalled.

**Fix.** A backup can name the address of its hall's first output, as `backup-of-ADDRESS`. The copier then gives that as the presenter's, so encoders need nothing new.
No rule can do without that word, since the calls are otherwise those of a stranger who was given a backup's URL. Comparing their packets would fail for a hall that codes each output apart.

**Test.** `ingest.AnEncoder.TakesTheBackupOfAHallThatHasTwoAddresses`. `TakesABackupOnlyFromItsPresentersAddress` holds the other side.
