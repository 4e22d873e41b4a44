# A crowd kept seats that were booked for another class

**Found by** an independent check of the clients' record.

**How it showed.** After relays' faults a crowd grew from 108 to 146 of 190 seats, of which 60 were booked for others.

**Cause.** Each relay kept an even part of a booking. A failed relay's watchers rightly took booked seats elsewhere, and newcomers then filled the relay that came back. A class that sat unevenly also had seats kept for it twice.

**Fix.** `BookedSeats` deals those of the class who have yet to come among the relays, by their free seats in the map. A reserve that has been called takes part.

**Test.** `SharedHost.KeepsTheSeatsThatAFailedRelaysWatchersTookFromABookingElsewhere` and `SharedHost.KeepsNoSeatForAClassThatHasAllComeToAnotherRelay`.

**What failed.** At first a rush took one booked seat of 12, since the map's rows were of different moments. A part now falls only after half a second.

A second independent test then showed three ways in which a relay left its part to another that did not keep it: one that students could not reach (8 of 20 got in, against 15 in 0.6.0), one of 0.6.0, and a reserve that left after a minute. So no planned relay keeps less than its even part, unless fewer are awaited (`SharedHost.KeepsItsEvenPartThoughAnotherRelayHasFarMoreRoom`).

**Cost.** Where free seats are uneven, the relays together keep up to twice as many as are awaited, which a crowd beyond its booking cannot have.
