# A moved encoder has other voters than the one that it replaces (open)

**Found by** an independent test of the voters.

**How it showed.** A hall of three relays with `key_consent = "voters"` gained two more. Its encoder was later cut off with two relays, and replaced. Both sides made keys, 0.17 s apart. 0.6.0 does so too.

**Cause.** The default voters follow the file's relays at each start, and two of three miss three of five.

**Not yet tried.** A voter could tell a new generation of its predecessor's voters, as it tells of the other slot's. Or that setting could demand `fleet.voters`.

**Test.** `AReplaceableLoneEncoder.KeepsKeysApartThoughItsSuccessorHasMoreVoters`, marked `successors-voters`.
