# enc3/03: a new UDP sender whose timestamps ran on began with the last lecture's screen

**Found by** an independent test of the standby's fixes.

**How it showed.** The class was shown two pictures of the last sender, which the decoder had held back for reordering. The same test did not show it in 0.4.0.

**Likely cause.** `Playback::deliver` knows a new sender only by a joint in the timestamps. This is what the fix of [enc2/03](enc2-03-udp-last-lectures-screen.md) left.

**Open** as `udp-sender-runs-on`. No fix was tried yet.

**Test.** `UdpPort.ShowsNothingOfTheSenderBeforeWhenTheNextOnesTimestampsRunOn` in `tests/media/input/still_screen_test.cpp` is expected to fail.
