# K37: a gap of over 500 ms behind a deep queue

**Found by** `scenarios/deep-queues.json`. One viewer of one seed in ten has such a gap (`recovery.gap`). It is still open (`long-gap`).

**How it showed.** On seed 1, a link of 13 Mbit/s dips to 1.2 for 5 s, with a queue of 2 s. A large frame comes, and is late, so the viewer asks a spare. The spare sends 107 kB of it in 300 ms, beside the feeder's 270 kB.
The viewer has the frame at 57.54 s, half a second after the dip. Then three relays send nothing until 58.34 s.

**Cause.** The relays are not stuck. As far as the records show, the rest of both copies is still in the queue, and their windows are full. The spare's first window is 24 kB, but after one answer it sends at the rate that the viewer had before the dip.

**Not fixed.** A smaller window for a spare whose viewer still hears its feeder is the next thing to try. It was not tried: it would also slow the help against a relay that trickles, and one gap in ten seeds is too few to judge it by in the time that we had.
[The playout budget](../playout-budget.md) lists earlier attempts.
