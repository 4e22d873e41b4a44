# Two hosts served as one encoder during a move

**Found by** an independent test of the core on real processes, as core4/01, 02, 03, 06 to 10 and 12.

| id | how it showed |
|---|---|
| 01 | The leader died while half the relays had the standby's new record. Both standby hosts led in one term, so one frame id had two pictures, and viewers were sent frames whose reference they lacked. |
| 02 | With no UDP between the old and the new host, two fleets went on after a hiccup, with keys 0.02 s apart. |
| 03 | So they did if the first relay to know was cut off or paused just then, or the old host restarted. |
| 06 | A move that was undone left no standby. |
| 07 | After a failed move, the old encoder gave its class to whatever later ran on the new host. |
| 08 | A moved standby still voted, so both sides of a split made keys. |
| 09 | The copy of `relay.input` stayed with the old host for as long as that answered. |
| 10 | A retired encoder went on coding a line that nobody got, so moving back cost a key and 2.7 s. |
| 12 | The new host sent a key that it had made while it waited, 0.3 s after the old host's last. |

01, 06, 07, 09 and 10 were caused by [the first fix of moves](encoders-04-moved-encoder.md) and its two repairs, and were never released.

**Cause.** The move was an event: one message on one session, sent only by a relay that the old host counted at that instant, and remembered only by the old host. Each fault that lost it had got a rule of its own.

**Fix.** The move is now a state that relays hold and repeat: which host has an index, with an order. Everyone follows the highest order, for a standby as for a leader. A retired host neither leads, serves nor votes, and the new one does not lead before it has a relay.
The Retirement, the probes between the hosts and their rules are deleted. Heartbeats, captions and the presenter's copy go where the fleet has the encoder, and not where the relay's own record points.

**What failed.** With the first form, a relay that could not reach the old host followed the move alone, and was then refused by the new one as a rival's. It now tells its parents.

**Tests.** `tests/core/relay/move_test.cpp`, and `test_the_presenters_stream_follows_a_moved_encoder…` in `operations.names`. The finds' scripts are right.

**Cost.** After a move each relay sends up to 4 small messages a second, until the old host has been silent for 10 minutes. For 10 minutes more, a new host that has lost all its relays makes no key for 2.5 s after the first returns.
A relay stays with the old host until the new one answers, so a new host of another version or stream takes nobody.

**What no design can cure.** Two hosts that no server can both reach, each with relays whose records name it, serve as two encoders. To each side the other looks dead, and a move away from a dead host must work.
For the same reason the old host stands in again only for most of its relays (`retired-with-few-relays`). A minority that has lost the new host sees the same when that host is dead and the other relays are off, as when it is cut off
from both. Serving would break check 9 in the second case, so it serves in neither, and its status says what to do.
