# A hub took more relays than its link could feed

**Found by** `played.open-day` (K49, T3).

**How it showed.** Five gaps of over 500 ms that touched no fault, some 40 late joins, and viewers who were left out. The gaps that we read were at relays of one hub.

**Cause.** That test shrinks each relay's link to 100 Mbit/s. A hub took every relay that the encoder referred to it, up to 19, and only its next report said that it was full.

**Fix.** A hub knows how many children its link has room for, and refers any more to those children. It takes one beyond that only if none of them can.

**Test.** `played.open-day`, which has lost its allowances for gaps, late joins and viewers left out.

**Cost.** On such links the tree is deeper.
