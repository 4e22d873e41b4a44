# A lone recorder that restarted lost most pictures of its absence

The project's own records had it.

**Cause.** Relays kept inner frames for 4.5 s, and the spine and the sound for 30 to 60 s. A host's restart takes longer.

**Fix.** While it has lost its recorders, a relay keeps every frame and packet for 2 to 4 minutes. It sends them in the order of their capture, at up to 48 times their speed and only as the link takes them, since the copy is made as they arrive. A recorder goes on after the lecture's end for as long as they come. In a hall it calls at every relay when it starts, since any may have fed it.

**Cost.** Up to 64 MB of frames for such a lecture at such a relay, also during a pause; about 12 MB at 0.4 Mbit/s. A relay keeps nothing for a recorder that stayed under 3 s.

**What cannot be cured.** With no second recorder, an absence or a full disk that outlasts all memory loses the rest, and a power cut loses what no relay still has. No real power cut was tried.

**Tests.** `TappedWithSound.LosesNothingWhile…` and `…GetsTheLastTwoMinutes…`. On real processes, absences of 70 s and 40 s, the second over the end, left 3,822 frames of 127.7 s at 30 a second.
