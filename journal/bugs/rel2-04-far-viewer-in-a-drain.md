# rel2/04: a drain did not hand over a very distant viewer

**Found by** an independent test of the relays' fixes, and by the fault search.

**How it showed.** With a round trip of 700 ms or more, the drain timed out although there was room. In `sim`, four viewers at 800 ms took and gave up 44 seats in 16 s. In seed 31000519 of `search --wide`, viewers on satellite links were told that they were refused.

**Cause.** Neither a viewer nor a relay believed in a round trip of over 300 ms on a new connection, since a lost packet or a queue makes a handshake look as long. So each new seat seemed stalled before its first echo could come.
Once that was mended, a new feeder still seemed stalled at once, because the old one had been first with every frame.

**Fix.** The viewer keeps the shortest round trip that it has seen on any connection. If even that is over 300 ms, it expects no answer sooner from a relay that it must move to, up to 1 s, and takes no spare for nearer by a guess.
A relay that takes over from a working feeder starts as just fed.

**What failed.** Believing that round trip on every connection made satellite viewers take seats at spares in each stall, and those caused keys.

**Tests.** `ADrain.HandsOverAViewerWithAVeryLongRoundTrip` and `ADrain.RefusesNoFarViewerWhileThereIsRoom`.
