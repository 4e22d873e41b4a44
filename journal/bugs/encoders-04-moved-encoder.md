# encoders/04: relays did not follow a moved encoder while the old one ran

**Found by** an independent test of the encoders.

**How it showed.** The encoder's name was pointed at a new host. Relays stayed with the old encoder, but their heartbeats moved, so the new one's status was green while it fed nobody.
A relay that restarted went to the new one, and the two streams had keys 0.3 s apart.

**Cause.** A change of address reset only the links that had not been granted. And two encoders of one name know nothing of each other, so no fence parts their keys.

**Fix.** A relay that the old address counts asks the new one, and moves with its members once that answers. It then sends the old encoder a Retirement. That one dismisses all its relays and refers them to its successor,
so the fleet moves at once, however long the other relays' DNS records last. The new encoder goes on from the old one's picture, and makes no key for 2.5 s. A relay that cannot reach the new address stays, and tells it that it is not attached.

Moving each relay by its own lookup was our first plan. That leaves two streams for as long as the records differ. We first had no rule that let a retired encoder serve again when its successor seemed gone, since a pause could then split the fleet. That [left a fleet dark](rel2-02-retired-for-a-dead-successor.md).

**Tests.** The `MovedEncoder` cases in `tests/core/relay/uplink_test.cpp`. Without the move, three fail. Without the wait, keys are 1.1 s apart.

**The find's script** takes any picture of the old epoch for the old encoder's. The new encoder now continues that epoch, as a restarted one does, so that viewers need no key. Judged by who made the frame, it is right. A second, independent test confirmed that.

**Cost.** A joiner may wait 2.5 s for a key just after a move.

**What cannot be cured.** A relay that starts after the name has changed, and before any running relay has seen that, attaches to the new encoder. Neither can know that the old one runs, so there are two streams until the first running relay's record expires.

This mechanism was later [replaced](core4-01-two-hosts-in-a-move.md). The tests are in `tests/core/relay/move_test.cpp`.
