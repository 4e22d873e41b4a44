# A flood that dials again has no bound (open)

**Found by** reading [its first fix](seatless-websockets.md).

**What was tried.** A connection began with 10 messages of its burst of 150, and saved up the rest. Against 200 connections a relay kept its 250 seats in eight runs with that, and in eight without. The flood dialled 1,700 to 4,900 times in 4 s, where it had 600 to 1,100.
So it traded messages for handshakes. By reading, it would also hang up on an honest crowd whose first requests reach a late thread together. It was not kept.

**What no limit can do.** Connections that each keep a player's pace send what a waiting crowd sends, and a course link does not tell them apart.

**Test.** `Waiters.OnWebTransportLeaveARelayItsSeats`, marked `seatless-flood`. It now has ceilings on the answers, and on the seats that stay lost.
