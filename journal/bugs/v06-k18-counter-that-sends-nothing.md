# A viewer was left out by a fault of a relay that it no longer watched

**Found by** the fault search and the saved scenarios (K18, T4).

**Cause.** A viewer that had turned to another relay stayed counted at its first, for as long as it could not go back there. A break between those two then ended its membership, while its picture went on.

**Fix.** A counter whose member has been fed elsewhere for 4.3 s offers it a handover, as a draining relay does. Each handover holds the common frame back for a moment, so none begins while that is over 1.5 s old.

**What failed.** At first the counter also stopped vouching in mid-handover when the common frame aged. The probation then held that frame back for good, and `sick-relay` left 8 viewers out. With 2.5 s in place of 4.3, viewers no longer went back to their first relay after a second stall. And those who had left an overloaded relay never came back to it, so they are now not handed over.

**Test.** `Spare.BecomesTheCounterOfAViewerThatCannotGoBack`, and `Seats.ThatAreGoneLeaveNoViewerCountedAtItsFormerRelay`, which has lost its mark. Two tests of `ABreakJustUnderTheLease` forbade any demotion. A handover has one, so they now demand that some relay counts each viewer at every moment.

**Cost.** A viewer that is handed over stays at its new relay, unless another is much nearer.

**What remains.** A counter that fails again and again may never finish the handover (seed 8150273), and one that was overloaded offers none.
