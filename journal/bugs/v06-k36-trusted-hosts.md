# Every host can learn a camera's password and a presenter's key (open)

**Found by** a review of the manual.

**Cause.** All hosts but control's have one file, and a host joins by starting. An agent must learn the input, and an ingest host must know the key, which is SRT's passphrase.

**What was weighed.** Sealing the input for the lecture's agents, and deriving keys from a secret that control gives only to ingest hosts. Neither was built, since neither helps: whoever has a relay's file can start an agent or an ingest with it, and is told the same.
So no fix is possible while 0.6.0's files keep working. It takes a credential for each kind of host, and new files everywhere.

**Test.** `operations.open_holes`, marked `trusted-hosts`.
