# Sleeping threads hid an overload

**Found by** an independent test of the core.

**How it showed.** A relay of four threads lost CPU, logged 150 viewers on 504 seats, and thinned their frames beside two empty relays.

**Cause.** A seat never changes its thread, but the excess was counted against the seats of all threads.

**Fix.** Each thread's own excess counts too, and those viewers are the first who are asked to move. The relay's own free seats no longer count as places to move to.

**Test.** `Workers.OneThatLosesItsCpuMovesItsExcessThoughTheOthersSleep`.

**Cost.** They move to other relays, even if another thread of their own has room.

## It came back

The script was still wrong in about half of its runs, with up to 8.4 s under 20 frames a second for the average viewer, against its limit of 6.5 s. The relay's samples of its CPU showed two more causes.

**The moved came back.** A viewer that is fed elsewhere returns to the relay that counts it after 2 s. That relay counted its other threads' seats as room, but a counted viewer cannot change its thread.
So a thread of 96 seats went from 87 viewers to 117, and had to move them again. In `sim` it swung between 18 and 30. Now a full thread refuses a counted viewer that comes by choice, as a full relay does. One that has stalled is still seated.

**It thinned before it moved.** A relay leaves out a level of frames after each 0.4 s of overload, and takes 2 s of calm to restore one. But it let a dip in its CPU last 1 s before it moved anyone.
So each small loss of CPU halved the frame rate for seconds, with one thread too, as in 0.6.0. Now a relay that already leaves frames out moves its excess at once, if the others have open seats for all its viewers.
Without that condition, a full fleet whose seats waver owed up to 93 seats, and failed the 68 of `WaveringSeats`.

These are the seconds under 20 frames for the script's scenario in `sim`, with one thread and half of each share, on seeds 1 to 4.

| rule | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 0.6.0 | 16.7 | 13.2 | 9.3 | 12.9 |
| before | 15.6 | 11.6 | 7.5 | 12.9 |
| **move at once** | 2.4 | 2.5 | 2.1 | 2.2 |
| move after 1 s, down to four fifths of the seats | 3.4 | 2.8 | 2.9 | 3.0 |
| both | 2.4 | 2.6 | 1.6 | 1.5 |

The second rule moves viewers who fit, and adds little to the first, so it was not kept.

**Tests.** `Workers.OneThatHasMovedItsExcessDoesNotTakeItBack` and `Overload.ARelayThatLosesCpuMovesNearViewersBeforeTheirFrameRateFalls`.

**Cost.** An overload of 0.4 s can now move viewers. Those whom a full thread refuses stay with another relay's feed.

**A wrong guess.** The script passes more easily on a busy machine. A relay that finds its host slow at its start wakes a second thread, and so has fewer viewers on the first.

## What remains

Viewers with a round trip of 120 ms have not left when the frame rate falls, 0.4 s later, and so have 1 to 3 s under 20 frames in 29 s. At 60 ms that happens on two seeds of three.
A relay still waits the second in a fleet with less room, and a thread does if another that is awake sends all its frames. `Overload.ARelayThatLosesCpuMovesFarViewersBeforeTheirFrameRateFalls` is expected to fail (`thinned-while-moving`).
