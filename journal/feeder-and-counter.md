# The count stays, and only the feed moves

**Problem.** [A spare relay](spare-relay.md) set out to keep two questions apart: who sends a viewer its frames, and who counts it. In the code a better feeder always dragged the
count after it, by a handover that a browser ran between two relays over two lossy links. Each step of that could fail, and each failure got a rule. It had four flags in the viewer, four bits
in the report and four flags in the seat, and by their names 14 of the 64 scenarios that the fault search had found were of this kind. The fault search still found viewers that counted again with no key.
The handover was also only the viewer's word, so a dropped viewer could set one bit and count again. And a move cost so much that a viewer that had failed over to a far region stayed there.

**The design.** The two are now really apart (`viewer/failover/feeder_choice.cpp` and `counter.cpp`).

- A relay may count a viewer that it does not feed. That needed no new message: the hello of a waiting connection already holds the viewer's whole state, and is sent every 75 ms and not every second.
- A key is earned in a *tenure*, a number that the viewer raises whenever it chooses a counter. That replaced the rules for a seat whose goodbye was lost, for a helper's key and for a handover whose target was lost.
- The feeder becomes the counter when the counter has been lost for 1.5 s, when the feeder has to send a key anyway, or on a signed handover. Nothing is rolled back.

## Two spares, or dialing at once

A relay and its spare may fail together, and in a split all that is near may be starved. To the viewer the first looks just like a break of its own link, and the second like a pause of a lone encoder.
Dialing at once would so cost a handshake for every such break, which Chromium punishes, and 3,000 at each such pause. We did not build that. A second idle connection, in another site, costs one handshake for each
viewer and a ping each second.

The method is `holdfast sim`, and the figures are the worst raw gap in ms. The first row is from before the playout budget, which hides about 200 ms of a gap.

| | `empty-site-wins`, seed 1 | `even-split`, seed 1 |
|---|---|---|
| one spare | 1,977 | 2,719 |
| two, the second dialed half a second after the first | 1,873 | 2,210 |
| the second after 200 ms, and also while the feeder is starved | 1,688 | 279 |
| the second is the best on offer, and not the first that is better than none | 234 | 95 |

The second row was a surprise. Only two viewers had such gaps, and both had joined in the second before the split.

## What went wrong

| failure | cause | rule now |
|---|---|---|
| A gap of 591 ms in `dips.json` | The feed moved during a dip of the viewer's own link, to a relay that knew nothing of that link's usual speed. Free as a move is for the count, it is not free for the rate controller. | A relay on trial wins only if it is still ahead after 1.5 s. |
| Joiners were sent a second key | The count followed every piece of a key, also one that the viewer had just completed. | It follows only a key that the viewer needs. |
| The same, when the first relay was cut off before it had promoted the joiner | Check 4 demands no key of a viewer that never counted, so check 5 allows none. | A relay hands such a viewer over, and never promotes it afterwards. |
| The same, when that relay could no longer be reached | The viewer could not know whether it had been counted. | A joiner is not counted until it says that it is live, and holds a handover until then. |
| Half of all handovers cost a key, and the drain's tests passed | The proof had 64 bits, and a number on the wire has 63. | |
| Where large datagrams vanish, the feed went round and round | Each new seat looked well for its first 100 ms. | As in the first row. |
| A relay's healthy members were left out of a declaration | The report that dropped a slow member was lost, and the root skipped the whole relay. | A parent allows for one lost report. |

We also tried ending a session after 1,700 ms of silence and not 1,500, since a break of 1,340 ms sometimes costs a key. That let a relay be left out of a declaration and keep its members, so it was taken back.

## Misses

- A viewer that loses its relay in the round trip before its promotion cannot know whether it was counted. It takes another key, which is safe, and which check 5 forbids if it was not.
- If the link between a viewer and its counter breaks for 1.3 s while another relay feeds it, the viewer is a guest for about half a second, though nothing blocked its picture.
  Handing the count over on request would cure that. It would also bring back the race in which the old relay dies before the new one counts.
- A viewer that watches the losing side of a split needs a key at the heal. That is a gap of 1.2 s for one viewer on seed 2 of `even-split`.
- In a full fleet, a viewer whose relay pauses for a moment may hold a second seat for up to 2 s. A viewer that had lost its own seat can then miss the one that was free.
- A relay whose link was slower than it was told did not know it, and went on admitting. [It now measures that link](slow-relay-link.md).
- Three relays that fail together, or two sites of three, still cost about 1.7 s.

## Four faults that the old findings then showed

Each change to the cores shifts the timing of every seeded scenario, so one or two of the 70 saved findings went red after each. It was tempting to call that noise. Each of these four was a real fault.

| symptom | cause | cure |
|---|---|---|
| A displaced viewer stayed refused in a full fleet. | After a pause of 274 ms, two healthy relays fed one viewer for 1.5 s, since either won half the frames by a hair. | A relay on trial leads only when it is a whole frame ahead. |
| A far viewer was no member for over 5 s. | Its counter's key came over TCP, while a WebTransport connection to that relay waited. Only the feeder's seat was ever moved. | The counter's seat is moved as well. |
| A declaration left out a whole relay's members. | A relay that changed parent ended its old session at once, and the root declared before the new parent had reported. | The old session is ended two reports later. |
| A gap of 594 ms when a relay died. | The viewer first asked a paused spare, whose answer to a ping was already overdue. | Such a spare is asked after the others. |

## False alarms on far links

The split made the main job worse on real processes, and `sim` did not show it. On the whole lecture at 4609117, in three trials on an idle machine, the far viewers' worst gaps were 405, 438 and 266 ms, at 26 to 27.6 fps.
Before the split they were 130 to 201 ms. The worst viewers had asked a spare for a seat 36 to 56 times in 100 s, and given it up as soon as it was granted. After each request the feeder's packets came about 60 ms late. The cause was [a fault of the swarm](gaps-on-real-processes.md), and the rule below has since been deleted.

These are trials of the lecture's 90 far viewers on 8 relays, on a busy machine, with seeds from 207.

| change | worst net gap, ms | lowest fps | verdict |
|---|---|---|---|
| none | 359 | 27.6 | |
| a stall lasts two round trips | 141 | 29.7 | It delays every far failover. |
| a stall lasts one round trip | 153, 132 | 28.9, 29.5 | Two saved findings then had gaps of 581 and 665 ms. |
| two round trips, but only for 5 s after a false alarm | 363, 143, 145 | 27.4, 29.2, 29.2 | Too weak, and two findings failed. |
| a spare's seat is kept for at least 300 ms | 142, 149 | 29.4, 29.2 | It costs 3% more bytes, and one finding had a gap of 779 ms. |
| **a feeder that is still heard gets two round trips to show that it hears the viewer** | 136, 177, 139 | 28.9, 28.8, 29.1 | Chosen, since a silent feeder is left as soon as before. |

That rule was measured for every round trip over 50 ms. It is kept only for those of 100 to 200 ms, which all far viewers have. A longer one is a queue, and with it `deep-queues` had a gap of 1,247 ms.

`backup-upload` meanwhile failed with and without the rule, because one viewer took 4.4 s to catch up where 4 are allowed. A replay was thought quick enough at 3 s, which left no room for the frames that a viewer now keeps in hand. It is 2.5 s now; 2 s passed too.
A needless key also came and went in that scenario with small shifts of timing, and we did not trace it. So its pass has little margin.
