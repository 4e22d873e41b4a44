# Two encoders served after an outage during a move

**Found by** an independent test of the fix of [rel2/02](rel2-02-retired-for-a-dead-successor.md), which caused it. It was never released.

**How it showed.** One relay of three had the new record, and the new encoder was away for 8 s. The old one took two relays back, the third returned to the new one, and keys went out 0.18 s apart.

**Cause.** We had taken this for a limit that could not be helped, since a long pause looks like a death. But the old encoder knows its successor's address, and nothing made it look again.

**Fix.** While it serves in its successor's place it probes that address. A probe holds the successor's keys for 2.5 s, and an answer retires the old encoder again. The successor answers only once it has a relay, so one that no name means takes nobody.

**Test.** `MovedEncoder.ThatSeemedLostGetsTheWholeFleetAgain`.

**Limit.** If the two encoders cannot reach each other and each has relays, there are two streams until the records agree, as in 0.4.0.

**Cost.** One more message between servers. The probes go on until the old encoder restarts or a name moves back to it.

This mechanism was later [replaced](core4-01-two-hosts-in-a-move.md). The tests are in `tests/core/relay/move_test.cpp`.
