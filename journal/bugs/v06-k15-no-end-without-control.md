# With control down, a class whose presenter had left was not told of the end

**Found by** the work on [a lecture's end](../lecture-end.md#with-no-word-from-control).

**How it showed.** Past the booked end, the class was told only that the source was disconnected, and kept its seats until control was back.

**Cause.** One relay sees the same in two cases: control is down and the lecture is over, or control is out of its reach, has confirmed a longer lecture, and the presenter is taking a break.

**Fix.** The relays that must keep a later end, and those that must consent to an end, now overlap. Control confirms a later end once any relay keeps it. `EndVote` ends a lecture once all relays say that its time is over, one of them by control's time, and the source has been gone for 10 s.
A relay that has consented says so in its reports, and then confirms nothing alone. Control takes the relays' end as its own, so a later end that was stored and never confirmed brings no dead lecture back.

| option | why not |
|---|---|
| All relays must keep a later end, and each ends alone. | A lecture could not be made longer while one relay is down. This was long taken for the only choice. |
| Most relays on both sides. | It could not be made longer after the loss of one relay of two. To cut a lecture off is worse than to end one late. |
| Only the lecture's own relays vote. | In a split, control gives the lecture other relays, and those would confirm the change. |

**Tests.** `EndVoteTest.*`, `Campus.TakesTheEndThatItsRelaysHaveAgreedOn` and `operations.overtime`. `unconfirmed_later_end` in `tests/finds/review` plays the split.

**Cost.** A later end is confirmed up to half a second later, and gets 504 while control reaches no relay. With control down, a lecture that overruns now ends at its presenter's first break of 10 s. There are two new messages, which a relay of 0.6.0 does not answer.

**What remains** is `no-end-without-control`: control and a relay are both away. Take a run in which both are dead, and one in which they are beyond a split with the presenter, and have confirmed a later end. The other relays get the same packets in both.
So they cannot end the first unless control refuses the change in the second. Any rule has such a pair for some set of relays, or else lets one dead relay forbid every later end.
Nor do relays end a lecture if all have restarted since they heard control, as they then have only their own clocks.

A relay that joins during a split is not asked. If it alone confirms a later end, the class beyond the split is told of the end at the former one (`end-beyond-a-split`). Both have an expected failure in `EndVoteTest`.
