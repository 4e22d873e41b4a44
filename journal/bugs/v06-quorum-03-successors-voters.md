# A moved encoder has other voters than the one that it replaces (partly fixed)

**Found by** an independent test of the voters.

**How it showed.** A hall of three relays with `key_consent = "voters"` gained two more. Its encoder was later cut off with two relays, and replaced. Both sides made keys, 0.17 s apart. 0.6.0 does so too.

**Cause.** The default voters follow the file's relays at each start, and two of three miss three of five.

**Fix.** That setting demands `fleet.voters`, so adding a relay changes none. An operator can still edit that list and not restart the old host. That remains.

**Tried, and taken out.** In 89362808 a relay told a new generation of its predecessor's voters, and the first key needed most of both sets. An independent test of the voters showed that this was no guard: two new voters can answer before the one that remembers (`tests/finds/ballot/03`).
It also did harm. A moved standby still needed the old voters long after they were retired, so nobody could join after its takeover (`ballot/02`).

**Cost.** A file of 0.6.0 with that setting and no list needs one more line.

**Tests.** `relay.ReplacedInASplit.*` and `ConfigTest.AMoveNeedsBothItsKeysAndVotersNeedRelays`. The find's script now names the voters in both files, as the defaults were, so it shows what remains. So does the test that is marked `successors-voters`.
