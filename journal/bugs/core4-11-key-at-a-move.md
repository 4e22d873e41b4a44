# core4/11: moving a lone encoder in mid-lecture costs a key (open)

**Found by** an independent test of the core. With the last key 45 s old, a move with no fault froze everyone for 2.4 s.

**Cause.** The old host retires as soon as the new one answers. That one then has the whole spine since the last key to replay, gives up after 1.6 s, and its key waits for the old host's.
0.4.0 paid the same when the old host was stopped.

**Why it is open.** The new host would have to catch up as a standby does before it accepts the move, through a session with a host that the fleet does not follow yet. That was not tried.

**Test.** `MovedEncoder.NeedsNoKeyThoughTheLastIsOld`, marked `key-at-a-move`.
