# rel2/04: a drain does not hand over a very distant viewer (open)

**Found by** an independent test of the relays' fixes, and by the fault search.

**How it shows.** With a round trip of 700 ms or more, the drain times out although there is room. In `sim`, four viewers at 800 ms take and give up 44 seats in 16 s. In seed 31000519 of `search --wide`, viewers on satellite links are told that they are refused.

**Cause.** Not traced. The viewer seems to give up each new seat before it counts as better than the old one (`FeederChoice::is_worth_its_seat`). No cure was tried, for lack of time.

**Tests.** `ADrain.HandsOverAViewerWithAVeryLongRoundTrip` and `ADrain.RefusesNoFarViewerWhileThereIsRoom`, marked `far-viewer-in-a-drain`.
