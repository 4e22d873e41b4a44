# A far voter that restarts forgets a long consent

**Found by** reading (K93).

**Cause.** A far voter's consent binds for up to 2.69 s, and one that starts sits out 2.36 s.

**How near it is.** A consent lasts for a round trip and 100 ms from its request, and at most 660 ms. By arithmetic, if both ways are equally long the keys are at worst 1.98 s apart, plus the time that the restart takes. The whole 0.33 s needs a path whose delay is all on the way back.

**What was tried.** A started voter or encoder sat out the whole 2.69 s, unless the other encoder had told it since that its last key was old. Of 802 tests of the cores and the simulator, one failed:
with the standby dead, the first key after a restart of all came at 2.70 s, where `Leadership.AFirstKeyIsReadyWhenVotersThatStartedLaterAreFree` allows 2.39 s and a joiner is promised 2.5 s. So it was undone.
A voter with no memory cannot keep both promises.

**Fix.** Before its first long consent a relay or an encoder leaves a file, `NAME.far`, in `fleet.state_dir`. A process that finds it sits out 2.69 s. It needs no sync and no care for old disks, since a reboot or a restore takes longer than the 0.33 s at stake.

**Cost.** A far voter's first consent comes one request later, which is 60 ms, and it sits out 0.33 s more after a restart. A disk that refuses even an empty file leaves the old risk.

**Open: many old disks (`forgotten-voters`).** If all who knew of a change of voters are restored, their side is in the very state of a power cut before that change, after which it must make keys.

**Tests.** `server.AVoter.OutlastsARestartThoughItsConsentWasALongOne`. Expected to fail: `PooledLectures.KeepKeysApartWhenAllWhoKnewOfAChangeOfVotersAreRestored`, whose keys come 0.33 s apart.
