# A live playlist that stops plays its last seconds again if its sound once changed its rate

**Found by** an independent test of the inputs on real processes.

**How it shows.** The packager restarts with another sample rate, and later stops without closing the list. The class gets its last 5 s again as "Live".

**Cause,** by reading. The first opening stamps the sound by the old rate and the next by the new, so the bookmark takes it for new sound.

**Open,** as part of `hls-odd-joint`. No cure was tried. `PlaylistJoint.AtWhichTheSoundChangesItsRateIsNotPlayedAgainWhenTheListStands` is marked, and shows nothing with equal rates.
