# A far voter that restarts forgets a long consent (open)

**Found by** reading (K93).

**Cause.** A far voter's consent binds for up to 2.69 s, and one that starts sits out 2.36 s.

**Not fixed.** Sitting out 2.69 s would put every first key after a start past the 2.5 s that a joiner is promised. That was reasoned, and not run. The next thing to try is a note on the voter's disk before its first long consent.

**Test.** `KeyVote.OutlastsARestartThoughTheConsentWasALongOne`, expected to fail. The case of many old disks has none.
