# K11: "Full" while seats are free (open)

**Found by** `scenarios/cases/crowded-door.json`, and by reading the design of [seats](../seats.md) and of [the link's gauge](../slow-relay-link.md). All the tests are marked `false-full`. No cure was tried, for lack of time.

| when | cause | test |
|---|---|---|
| every relay was silent for 100 ms | Viewers borrow the free seats. | `Seats.ThatViewersOnlyBorrowAreRefusedToNoNewcomer` |
| over four seats are reserved | Each relay rounds its share up, so five claims hold nine seats. | `SeatPasses.HoldOneSeatEachThoughThereAreOverFour` |
| for a minute after a jam of under a second | A relay admits nobody until its link has been calm that long. | `AJamOfAMoment.CostsALoneRelayNoSeatsOnceItIsOver` |
| a far viewer has not yet found the relay that holds its seat | It follows offers among other relays until its time is up. The test has the one seed in 120 that loses a seat; that run was not traced. | `Seats.AreFoundByAFarViewerForWhomOneIsHeld` |
