# K16: a viewer is stuck among restarted relays that make their own certificates

**Found by** tracing the fault search's stuck viewers. The simulator could not show it.

**How it shows.** Every relay that a viewer knows has restarted behind a cut. Such a relay names those that its file lists, but only with certificate files, since it cannot know another's pins.

**What was done.** A scenario can now set `own_certificates`, which `search --wide` draws. Its relays then list nobody, and a restart makes their pins useless. A saved case leaves a viewer stuck for 14 s with it.

**Still open** (`own-certificates`). A cure needs pins that outlast a restart, or the page asking each listed relay for its pins. Neither was built. `OwnCertificates.LeaveNoJoinerStuckWhoKnowsOnlyRestartedRelays` shows it.
