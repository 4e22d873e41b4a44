# K11: "Full" while seats are free (open)

**Found by** `scenarios/cases/crowded-door.json`, and by reading the design of [seats](../seats.md) and of [the link's gauge](../slow-relay-link.md). The tests of the cases that are open are marked `false-full`.

| when | cause | test |
|---|---|---|
| for a minute after a jam of under a second | A relay admitted nobody until its link had been calm that long. [Fixed](k35-unseen-slow-link.md). | `AJamOfAMoment.CostsALoneRelayNoSeatsOnceItIsOver` |
| a far viewer has not yet found the relay that holds its seat | It follows offers among other relays until its time is up. The test has the one seed in 120 that loses a seat; that run was not traced. | `Seats.AreFoundByAFarViewerForWhomOneIsHeld` |

## Fixed: every relay was silent for 100 ms

Viewers took the free seats at their spares, and those that were turned away had seats reserved. A newcomer took the first refusal as its answer. It now asks once more, 750 ms later, so a truly full fleet says "Full" that much later.
That alone let in only 4 of 20. A refusal that came after the viewer's frames were back put its next hello off by a second, and the reservation lasted as long. That hello now goes at once.
The test is `Seats.ThatViewersOnlyBorrowAreRefusedToNoNewcomer`.
At first, a second answer that was a redirect left the first refusal to fall due in the middle of the dial. It now gives the viewer the usual 1.5 s (`FullFleet.SendsAJoinerThatAsksAgainToASeatThatHasComeFree`).
A joiner that gets in at its second try has less of its time left for the key, and can be late.

## Fixed: shares that were rounded up

Each relay rounded its share of the reserved seats up, so five claims held nine seats, and three held four. If the fleet's sum lists as many relays with room as there are claims, the first of them now hold one seat each.
Otherwise the first relay with room rounds down. The shares still add up to the claims, and that relay has a seat for a newcomer whenever the fleet has. When few seats are open, redirects name it first.
The last few seats so open one relay after another. The tests are `SeatPasses.HoldOneSeatEachThoughThereAreOverFour` and `HoldNoMoreThanTheirNumberAtRelaysThatRoundUp`.
