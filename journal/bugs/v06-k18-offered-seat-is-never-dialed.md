# A draining relay's viewer never dialed the seat that it was offered

**Found by** `search --wide`, on seeds 93100009 (with `--slow`), 11000678, 11000805 and 11000911.

**How it showed.** For up to 20 s, two full spares sent the viewer to a third relay. The drain ran out, so it was left out for 2 s and sent a key.

**Cause.** Requests and dials draw on one budget while the feeder still serves. Once that was spent, each new turn went to a request, since those come first in a poll.

**Fix.** For a viewer that must move, the request that brings an offer pays for one dial.

**Wrong guess.** We took it for a regression of 41220e9e. That only shifted which seeds show it.

**Test.** `AViewerOfADrainingRelay.DialsTheSeatThatItIsOffered`.

**Cost.** At most one more handshake for each redirect of such a viewer.

## When there is no seat anywhere

The drain then runs out, and the viewers go back to the restarted relay. They did so by WebSocket alone, which gave far or lossy ones a gap of 0.5 to 1.4 s, on 7 of 1,200 wide seeds.
One that came by WebTransport now dials that too, within its budget of handshakes. Four of the seven pass. The test is `AViewerOfADrainingRelay.IsBackInTimeFromAfarWhenThatRestarts`.
