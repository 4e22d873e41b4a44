# K29, K38: leaders that were not needed, and keys that were wasted

**Found by** the fault search. Its classes `stale-leader`, `heal`, `wasted-key` and `lone-vote` have their small cases in `tests/lab/played/open/`.

| how it showed | cause | fix |
|---|---|---|
| A leader came back after its successor had died, and everyone needed a key. | It took a new term from its own picture, which no viewer held. | If every relay that it hears holds a later run's picture, it steps down and fetches that. At first it then had to be elected again, which took 2.3 s when half of the relays were lost too. Now it leads as soon as it has the picture. |
| Two relays of four elected the standby while the leader fed them all. | The leader stops counting a relay just as that relay begins to vote, so the voters were told of a fleet without themselves. | Relays that are still fed vote as part of the largest fleet of the last 2 s. |
| Both encoders led within 14 ms, and outbid each other's term seven times in 0.5 s. | Only the slow path had a tie-break. | The second encoder waits 150 ms if the first is a standby too, and has as good an input. That only moved the tie, so a new leader also tells the other at once, which then stands back for 150 ms. |
| After both encoders had restarted, the second deposed the first within 0.2 s. | Relays that had moved to the new leader left sessions behind at the other, whose last word was that they starved. A relay could so even vote twice. | Only the newest word of each relay counts. |
| The lead moved up to seven times in 200 s when every relay lost half of its packets. | On such a link some relays are always starved, cut off or underfed. | A relay that loses 15% of the standby's packets too votes only after 300 ms of silence. The slow path still counts it. |
| A held join key left just before a new term, and put the useful one off by 2 s. | The term was checked only when the key was begun. | It is checked until the key leaves. |
| After a heal the first key took 2.4 s. | The side with too few voters kept asking, which bound those and its own vote. | An encoder asks for votes only while it hears enough of those who give them. |
| A lone encoder that reached one relay of four waited 1.6 s. | It waited to be elected, with no rival. | It leads once it is ready and 300 ms have passed. No encoder is elected with a picture over 1 s behind one that it can fetch. |

**Tests.** The first nine of `tests/lab/sim/leadership_test.cpp`, and `KeyFence.TheSideOfASplitThatCanGetNoMajorityBindsNoVote`. Each failed without its fix.

The wider search then met an older fault in seed 8,400,108: a still image that had been lost and was back could be keyed from the frame before. `Producer::live_since` now takes the later of the two times for it.

**Result.** Of the search's 1,000 seeds from 7,400,000, 127 failed before and 117 after: 20 are cured and 10 fail anew. Six of those were traced. In four the leaders are the same as before, and only the timing has moved.
One is a lone encoder that now leads between its four kills, and in one a deaf leader is replaced 0.8 s later.

Those figures are from before the last three cures: the newest word, the new leader's hello and leading again at once. With the first two, 600 seeds of `--split` and 500 of `--wide` broke no rule of safety but `membership.left_out`.
The third cured none of 300 seeds with splits, and one failed anew, in which the other side wins the heal.

**Cost.** That later replacement, when a relay was lost in the 2 s before. A takeover takes 300 ms in place of 110 while most relays' links to the standby lose 15%, and for up to a minute after.
A leader that delivers too little is not replaced by a standby with such links. No wait of the fence is shorter.

**`healed-split`, since closed by [the merge key](../merge-key.md).** After a clean split each side has its own chain of pictures, and a viewer can change chains only through a frame with no reference, or one predicted from a picture that both chains hold.
The only such picture is the last from before the split. Every viewer and both encoders would have to keep it for as long as the split lasts, but the old leader learns of the split only after its frames have pushed
that picture out of the eight slots. So the cure is a slot that is always kept back by seconds, with one fewer for recovery, and that was not built.
