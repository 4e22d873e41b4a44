# A standby kept no step in a live playlist, and played an ended one again

This is `client4/01` and `client4/02`.

**Found by** an independent test of the inputs on real processes.

**How it showed.** Each encoder played a live HLS playlist at its own delay. So a takeover went back by up to a segment, and with no fault the class saw "Ended" and then the last seconds again.
A standby that was restarted after the end played the whole lecture again.

**Cause.** A live playlist has no length and no first byte, so it had no mark.

**Fix.** The leader names the last key picture that it has shown, by a hash of its bytes and timestamp, and says how long ago that was. A standby that has read that key keeps step from it.
A list that has ended is opened once more, for the mark by which a later encoder will know it. A playlist on disk is no longer read as a file that grows, which kept its reader too close to find the key.

Unlike a file's, this step lapses a second after the leader was last heard. A live list cannot be hurried beyond its end, so a standby that waited to catch up might wait for good.

**Test.** `test_a_live_playlist_is_played_once_whenever_the_standby_starts` in `tests/operations/standby_input_test.py`.

**What is left.** A standby that joins a segment further on has no step until the leader reaches that segment. A takeover in that time skips forward.
