# An encoder's uplink stayed full after one short dip

**Found by** an independent test of the operator's tools, as ops8/04. It was no regression of the fixes that were under test.

**How it showed.** A lone encoder needs 7 of 10 Mbit/s, behind a queue of 200 ms. The link had 4 Mbit/s for 2 s, and 40 s later it was still full and dropping.

**Cause.** Parity, and not resends as we had guessed. A sender took the queue's overflow for random loss, and its delay for a long path, on which it adds the most parity. That doubled the stream, which kept the queue full.
No rate control stepped in, since each relay's sender has a floor of 12 Mbit/s and the parent's pace one of 24. Links of 36 and 60 Mbit/s drained within a second.

**Fix.** A server leaves parity out for 5 s once a link loses over 5% behind a queue of over 60 ms that lies only on the way out (`FullQueue`). Resends go on. If the queue is still full, it tries again for 3 s in every 20.
A new session with the same relay inherits this, since a deep dip ends sessions and the next would take the queue for the length of its path.

| in simulated time, behind 200 ms | the queue is gone after: before | now |
|---|---|---|
| 3 relays on 10 Mbit/s, 4 for 2 s | 10 to 20 s | 2 s |
| 3 relays on 8 Mbit/s | not in 40 s, at 22 frames a second | 4 s |
| 8 relays on 23 Mbit/s, 8 for 2 s | not in 40 s | 4 s |
| 3 relays on 10 Mbit/s, 4 for 25 s | 10 to 20 s | 6 to 10 s, as the next try happened to fall |

On real processes the find's script has 6.9 Mbit/s and no drop, and the page says that the link was full for 5 s.

**What failed.** Leaving parity out for as long as the queue stood took a lossy, longer route for a full queue, and viewers fell to 6 frames a second. Lower floors were not tried, since the same mistake would then starve a relay.

**Cost.** A queue that other traffic fills, with over 5% loss, looks the same. With 200 ms and 15% there, viewers had 17 to 29 frames a second during a try in place of 30, and 6 to 20 with a lone relay.
A link with under a tenth to spare may still stay full.

**Tests.** The `EncodersUplink` cases. The two that drain fail without the fix, and the other two guard its cost.
