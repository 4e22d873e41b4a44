# enc2/03: over UDP with no sound, the next class was shown the last lecture's screen

**Found by** an independent test of the standby's fixes.

**How it showed.** A waiting student got 0.4 s of it when the next sender had 5 frames a second, and 1.7 s at 1.

**Cause.** A UDP port stays open from one sender to the next. Any packet after a silence made the last picture live again. And the decoder gave up the pictures that it had held back for reordering, which the report did not name.

**Fix.** The last picture is shown again only for a sender that had sound, and whose timestamps run on. When timestamps start again after a silence, the decoder is emptied.

**Test.** `UdpPort.ShowsNothingOfTheSenderBeforeWhenTheNextOneComes` in `tests/media/input/still_screen_test.cpp`.

**What is left.** A new sender whose timestamps run on from the last one's looks like a screen that stood still. If the last had B-frames, its held pictures are then shown. So is a picture that the demuxer still held (`exact-fit-picture`).
