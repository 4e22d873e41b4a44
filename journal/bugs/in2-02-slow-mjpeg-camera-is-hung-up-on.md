# An MJPEG camera with few pictures flapped between "Live" and "disconnected"

**Found by** an independent test of the fixes to the inputs. The fix of `client1/04` caused it.

**How it showed.** With a picture every 5 s, the camera was hung up on 12 times in 40 s.

**Cause.** It became a network's input once its format was known, and so got 3 s of patience. Whether it can tell of its leaving had been worked out before, for a recording.

**Fix.** On loopback it is waited for as any connection is. From another host it has the 30 s that it had in 0.4.0.

**Test.** `WebInput.ACameraWithFewPicturesStaysLive`, on loopback. A far camera has no test.

**Cost.** A far camera whose link dies with no reset counts as live for 30 s, as in 0.4.0.
