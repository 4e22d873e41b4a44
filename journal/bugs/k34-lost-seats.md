# K34: watchers lose their seats in a full fleet (partly fixed)

**Found by** `search --full`. After the fixes to [the viewer's search](k18-searches-pile-up.md) and [its refusals](k12-refused-with-a-seat.md), 5 of the 1,200 seeds from 70000 broke `join.evicted` or `seats.lost`, and none `join.refusals`.

| cause | seeds | state |
|---|---|---|
| A relay restarts while others wait for seats. Its own viewers still believe that they have seats there, and say so, which put them behind all who wait. | 70686, 70761 | fixed |
| The same, but those who wait are quicker than a far viewer's handshake. A relay that has lost its state does not know whom it had. | 70761 | open |
| Every server restarts while two watchers are cut off, and newcomers take their seats. | 70426 | open |
| The encoder and both relays restart. The new encoder takes the first relay's viewers for the whole audience, and the second relay admits a newcomer between two returns. | 70734 | open |
| A site is lost for good with all of a far viewer's spares. It reaches another relay after 3 s, and until then nothing holds its seat. | 70990 | open |

**Fix.** A viewer that names this relay as its feeder, and has no seat here, has no seat at all. The test is `SeatPasses.OfOneWhoseRelayHasRestartedComeNoLaterThanThoseWhoWait`.

**Why the rest is open** (`lost-seat`). In 70426 no server that the relays can reach has any state, and the two watchers send nothing. The relays see the same as in a run in which those two have left, where the newcomers must be admitted.
Only state on disk, or an audience's size in each pass, would tell the runs apart.
For 70990, every relay could hold seats for the missing whenever the fleet loses a relay, as one that restarts does. We did not build that: it holds twice as many seats as are missing, so a nearly full fleet would refuse joiners at each loss.

## A viewer stayed counted at a relay that had filled up (open)

**Found by** `small-fleet.json`, seed 2 (`membership.left_out`). A viewer moved to a spare at 77 s, and never went back to its nearly full relay, which went on counting it. That relay was cut from its viewers at 82 s, and the viewer was no member for 2.9 s.

The test is `Seats.ThatAreGoneLeaveNoViewerCountedAtItsFormerRelay`, marked `left-out`.

**Tried and undone.** A relay that had no seat to give back after 2 s handed the viewer over, as in a drain. A small test passed, but `small-fleet` then had 10 or 11 viewers left out and 16 to 41 needless keys on each of its three seeds.
Most came about 5 s after a relay's short fault, when a viewer asks to go back. We suspect that it went back in the middle of its probation, and did not trace it. The handovers also kept viewers from returning to a link that was quick again.

## `small-fleet` in `sim`

Nobody is refused or loses a seat, and check 12 holds, on seeds 1 to 3. Seed 1 holds all twelve checks. Seed 2 leaves one viewer out at 83.5 s, as above.
Seeds 2 and 3 send one and two needless keys about 3.5 s after relay 5 is killed among joiners. Those were not traced.
