# enc2/03: over UDP with no sound, the next class was shown the last lecture's screen

**Found by** an independent test of the standby's fixes.

**How it showed.** A waiting student got 0.4 s of it when the next sender had 5 frames a second, and 1.7 s at 1.

**Cause.** A UDP port stays open from one sender to the next. Any packet after a silence made the last picture live again. And the decoder gave up the pictures that it had held back for reordering, which the report did not name.

**Fix.** The last picture is shown again only for a sender that had sound, and whose timestamps run on. When timestamps start again after a silence, the decoder is emptied.

**Test.** `UdpPort.ShowsNothingOfTheSenderBeforeWhenTheNextOneComes` in `tests/media/input/still_screen_test.cpp`.

**What it left** was a new sender whose timestamps run on, which is [enc3/03](enc3-03-udp-sender-runs-on.md).
