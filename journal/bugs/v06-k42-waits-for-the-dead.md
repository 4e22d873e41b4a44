# Joins wait for hosts that may be dead (open)

**Found by** the work on [changing voters](../changing-voters.md). It is `waits-for-the-dead`.

**How it shows.** No key is made, so nobody can join, in two cases.

- **An encoder is lost with most voters.** They may be alive beyond a split, where they see only what the death of control and the rest would show, and so must go on making keys. No message crosses, so no moment on this side is surely 2 s from those.
- **After a power cut, control and a voter stay away.** The others get the same messages if those two have changed the voters beyond a split, and a host that knew of it has been restored from an old disk.

So a rule that admits joiners in the one case breaks the keys' spacing in its twin. Only a person can tell them apart, and removing the lecture and booking it again is that word.

**Tests,** expected to fail: `Campus.GivesUpMostVotersThatHaveDiedWithAnEncoder` and `PooledLectures.ComeBackFromAPowerCutWithNoControlThoughAVoterStaysAway`. `LeftBehind.*` hold the twins.
