# Booking and steering counted the room differently

**Found by** independent tests of the control service and of a campus's upkeep.

**How it showed.** A class that was booked beside an open lecture lacked 16 of its 70 seats. With three of five agents retired, 24 lectures were confirmed where 8 fit. After a relay was retired, a recording could not be turned off.

**Cause.** The booking desk counted an open lecture at 3.2 Mbit/s and not at its cap, counted retired agents, and judged a change as if it were a new booking.

**Fix.** `Room` takes the bulletin, and knows the fixed caps and the retired hosts for both users. A change is judged only for the time or the seats that it adds.

**Tests.** `KeptChanges.AnOpenLectureTakesSeatsAtItsFixedCap`, `RetiredAgentsGiveNoRoom` and `OnACampusThatHasShrunkAChangeIsRefusedOnlyForWhatItAdds`.

**Cost.** Each booking reads the bulletin.
