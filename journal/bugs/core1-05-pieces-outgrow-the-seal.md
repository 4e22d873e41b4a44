# In an old fleet, full pieces outgrew the seal and the class froze

**Found by** an independent test of the core.

**How it showed.** In a fleet that had run for 160 days, and whose encoder had restarted, relays dropped some frames' pieces as `not a fleet datagram`. Every piece of such a frame has one size, so it never came, and nobody could join.

**Cause.** A piece's numbers grow with the fleet's age. With all at their largest it is exactly the 1,180 bytes of a message. But between servers the session's 8 bytes came out of the same 1,180, and the only test used term 0.

**Fix.** The seal and the simulator take the session's id on top of any message. That is 1,221 bytes sealed, within the 1,232 of an IPv6 path of 1,280. Pieces keep their size, so viewers see no change.

**Test.** `FleetSockets.CarryAPieceOfAFleetOfAnyAge`, and `Message.APieceFitsWithEveryNumberAtItsLargest` for viewers' links. The sequence number is the only one that could be longer, past 2^63.

On real processes at 160 days the longest gap is now 0.2 s, and a joiner waits 0.6 s. That run moves the relays' clocks with libfaketime, which at first hung them, and we blamed the HTTP thread's pacing.
The stacks showed libfaketime waiting for its own lock: it reads its file while it holds that, and mimalloc reads the clock when it allocates. `MIMALLOC_DECOMMIT_DELAY=0 MIMALLOC_ALLOW_DECOMMIT=0` avoided it.
