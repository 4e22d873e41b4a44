# Recording that was turned on after an upgrade had the earlier captions

An independent test of upgrades found it, in a lecture that had opened unrecorded under 0.6.0.

**Cause.** Control began the unlisted pause at its own upgrade, lest recorders erase a first half. All before that counted as on the record.

**Fix.** Control marks such a pause `began_earlier`, also when the lecture is turned on before control has first looked. A recorder erases nothing from before it, and takes nothing from then from a relay.

**Tests.** `Timekeeper.TakesNothingFromBefore…` and `RecordingPauses.NeverReachBack…`, whose second half had asserted that no pause is listed.
