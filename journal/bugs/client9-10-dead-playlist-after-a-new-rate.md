# A live playlist that stopped played its last seconds again if its sound had changed its rate

**Found by** an independent test of the inputs on real processes.

**How it showed.** The packager restarted with another sample rate, and later stopped without closing the list. The class got its last 5 s again as "Live".

**Cause.** The first opening stamps the sound by the old rate and the next by the new, so the bookmark took it for new sound.

**Fix.** Beside pictures, sound is known by its bytes alone. The pictures' keys still go by their timestamps too.

**Test.** `PlaylistJoint.AtWhichTheSoundChangesItsRateIsNotPlayedAgainWhenTheListStands`.

**Cost.** None known. A list that is read for its sound alone still goes by timestamps, since silence has no other place.
