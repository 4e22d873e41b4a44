# enc3/03: a new UDP sender whose timestamps ran on began with the last lecture's screen

**Found by** an independent test of the standby's fixes.

**How it showed.** The class was shown two pictures of the last sender, which the decoder had held back for reordering. The same test did not show it in 0.4.0.

**Cause.** `Playback::deliver` knew a new sender only by a joint in the timestamps. This is what the fix of [enc2/03](enc2-03-udp-last-lectures-screen.md) left.

**Fix.** MPEG-TS counts each PID's packets, modulo 16. On `udp://` and `rtp://`, a count that does not go on after a silence tells of a new sender. The demuxer's and the decoder's
held pictures are then dropped, and the old screen is not shown again.

**Rejected.** Dropping the held pictures at any key frame after a silence. A sender of slides with B-frames, each of them a key, would then never be seen.

**Test.** `UdpPort.ShowsNothingOfTheSenderBeforeWhenTheNextOnesTimestampsRunOn` in `tests/media/input/still_screen_test.cpp`.

**Cost.** A forwarder that loses packets in an outage looks like a new sender, so the picture comes back at the next key, and not damaged before it.
A new sender is missed if its timestamps run on and the counts of its tables and its pictures all fit by chance. With FFmpeg's four PIDs, two of which count alike, that is once in 4,096.
