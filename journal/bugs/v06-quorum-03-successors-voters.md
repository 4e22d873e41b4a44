# A moved encoder has other voters than the one that it replaces

**Found by** an independent test of the voters.

**How it showed.** A hall of three relays with `key_consent = "voters"` gained two more. Its encoder was later cut off with two relays, and replaced. Both sides made keys, 0.17 s apart. 0.6.0 does so too.

**Cause.** The default voters follow the file's relays at each start, and two of three miss three of five.

**Fix.** That setting demands `fleet.voters`, so adding a relay changes none. An operator can still edit that list and not restart the old host. So a relay also tells a new generation of its predecessor's voters, and the first key needs most of both sets. Those then refuse the old host, and the old set is dropped.
The relays' word alone would not do, since a power cut on the new host's side erases it.

**Cost.** A file of 0.6.0 with that setting and no list needs one more line. A move that also changes the voters needs most of the old ones once.

**Tests.** `relay.ReplacedInASplit.*` and `ConfigTest.AMoveNeedsBothItsKeysAndVotersNeedRelays`. The find's script now names the voters in both files, as the defaults were.
