# ops2, a lead: `status` exited 1 for a full link after the class had gone

**Found by** an independent test of the changes to `status`, as a lead. It was then shown with staged relays, not with real processes.

**How it showed.** A relay stayed "congested", and the fleet unwell, with nobody watching.

**Cause.** A relay believes that its link is slow for a minute, and then doubles its estimate every 15 s. All that time counted as a fault that goes on.

**Fix.** With no viewer in the fleet it is a fault that is over. It stays amber, since the seats are still fewer.

**Test.** `DiagnosisTest.AFullLinkIsOverOnceTheClassHasGone`.

**Not changed.** "Lossy" is an average over the last 256 packets or so, and beacons go on with no class and no source. On real processes, behind a proxy that had dropped a quarter of the packets,
the fleet was well 7 s after the healing with the test picture, and 16 s after it with no source. A quicker estimate needs a change to the relay's core.
