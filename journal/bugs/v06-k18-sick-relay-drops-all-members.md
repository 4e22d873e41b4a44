# One failing relay cost every relay its members

**Found by** the fault search (seeds 8150044 and 8150093), while we traced viewers who were left out (K18). Its other half was found by reading, as the rest of [T1](v06-t1-left-out-below-a-hub.md).

**How it showed.** One relay paused again and again, or lost 82% of its packets. Healthy viewers of the other relays were then no members for up to 2.1 s.

**Cause.** That relay got a report through often enough never to be stale, but none named a new frame. So no frame became common, and at 3.7 s every relay let its members go. And where a parent did stop waiting for a silent child, at 3.3 s, it left the session alive, so its members counted again with no key.

**Fix.** Once the common frame is 3.3 s old, a parent leaves out any child whose report is overdue. If that child has been silent for 1.6 s while others were heard, the parent also ends its session.

**What failed.** Ending the session of any overdue child cost a whole relay keys for one lost report, in `all_relays_lose_a_deaf_leader`. Ending it after 0.5 s sent keys that check 5 forbids, on 3 of 6 seeds of 8310044, whose breaks last 1.39 s. Leaving out only a child with no recent frame did not cure 8150093.

**Test.** `played.pauses_hold_all_back`, and `Root.EndsTheSessionOfASilentChildThatItNoLongerWaitsFor`.

**Cost.** A relay whose breaks are all shorter can be left out of a declaration, and keeps its members. It is not lost in the sense of check 4, so check 5 forbids a key.

## Short cuts in a row

**Found by** the search, on seed 12000627, which fails in 0.6.0 too. At a relay's third cut of 1.3 s, a declaration left out its members, whom other relays fed.

**Cause.** A parent waited for a silent child only until that one's slowest member trailed by 2.5 s. One member still trailed by 1.2 s from the cut before.

**Fix.** It waits out any silence of under 1.6 s, unless the common frame is 3.3 s old.

**What failed.** Waiting for as long as the session lasts let a relay with 94% loss hold the common frame 0.7 s longer. In `new_parent_in_a_handover` that cost another relay's viewer a key.

**Test.** `AViewerOfACutOffRelay.StaysAMemberThroughShortCutsInARow`.

## What remains

We played pauses and cuts of 1.0 and 1.3 s, with 0.17, 0.3, 0.5 and 0.9 s between them. Only two of those sixteen left a viewer out, both with 0.17 s. That is too short for the relay to catch up and report a new frame.

The root must then go on without it, or the common frame passes check 3's 4 s. Blocks that are over 150 ms apart are not joined, so check 5 forbids its members a key. They count again only in a declaration of a frame that they have confirmed.
Only a quicker first report would narrow this. The test is `ARelayThatRunsOnlyForMoments.IsLeftOutOfNoDeclaration`, marked `left-out`.
