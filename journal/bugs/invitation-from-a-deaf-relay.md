# A joiner gives up its handover to a relay that no longer hears it

**Found by** `played.only_the_way_up_is_cut` on other seeds. It is a regression of f18a150, and was never released.

**How it showed.** A relay stopped hearing its viewers just after one had joined. That viewer was never counted there, and was still sent a second key.

**Cause.** A relay invited a viewer to count at its periodic review, on confirmations that could be over 100 ms old. The gate still lets frames through then, so the viewer accepted, and gave up its handover in an answer that was lost.

On 83e4f6d the two such viewers that we read were counted there, and got the same key as the one that check 4 demands. So the student is no worse off than before, but the key is now a needless one.

**Tried, and not kept.** The relay sent the invitation only once it had heard the viewer after that review, which is four lines in `Attendee` and `Seat::notify`.

| | seeds of 200 with a needless key |
|---|---|
| 83e4f6d | 15 |
| as it is | 40 |
| with that cure | 18 |
| if the viewer also answers at once, and not with its next frame | 16 |

Of 400 seeds of the search, 42 failed with it and 43 without. But it moves the timing of every join, and `Found.StaysFixed/freed_seat` then fails on its one seed, with a gap of 760 ms.
That viewer is far, lossy and still replaying, and is sent no resends, so we take it for a case of `long-gap` on WebSocket. On 14 other seeds neither build has a gap. We had no cure for that gap, and a fault test's seed is not ours to change.

**Open,** as a part of `needless-key`.
