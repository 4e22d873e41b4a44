# A flood that dials again has no bound (open)

**Found by** reading [its first fix](seatless-websockets.md).

**What was tried.** A connection began with 10 messages of its burst of 150, and saved up the rest. Against 200 connections a relay kept its 250 seats in eight runs with that, and in eight without. The flood dialled 1,700 to 4,900 times in 4 s, where it had 600 to 1,100.
So it traded messages for handshakes. By reading, it would also hang up on an honest crowd whose first requests reach a late thread together. It was not kept.

**What no limit can do.** Connections that each keep a player's pace send what a waiting crowd sends, and a course link does not tell them apart. Nor does their address, since a campus may have one for all its students.
Such a crowd must be answered, and the CPU that this takes is truly not there for seats. A cap on the door's share would keep the seats, and keep honest joiners and spares out in the same proportion. The same holder could also just take the seats (`shared-link`).

**Test.** `Waiters.OnWebTransportLeaveARelayItsSeats`, marked `seatless-flood`. It now has ceilings on the answers, and on the seats that stay lost.
