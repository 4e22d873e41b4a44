# Five more faults of a move

**Found by** an independent test of [the fix of moves](core4-01-two-hosts-in-a-move.md), as move5/01 to 03, 05 and 06. That fix caused 03 and 05.

| id | how it showed | cause | fix |
|---|---|---|---|
| 01 | With the sites parted, both standby hosts led in one term. Frame ids had two pictures, and viewers froze for 7.5 s after the heal. | A term was only the time and the index. | The new host's terms start ahead of the clock, by an amount that the move's order gives. |
| 02 | An old host that had restarted stood in for one relay of five. | It knew only the relays that it had as it retired. | The news carries the fleet's size. |
| 03 | Relays took another site's address for the new host, and the source was lost. | The second site's record made a later move to the same host. | A relay goes to its own record's address if the host there holds that move. |
| 05 | After a failed move by a relay with a fast clock, the next move never retired the old host, and no key was made. | The old host kept the failed move's order, and the relays had forgotten it. | They raise their move above it. |
| 06 | One stale DNS answer took the class back to a host with no source. | Any change of a record was a later move. | A retired host takes the fleet back only when most records name it. |

The cure of 06 at first counted relays that were off, so with half of them off a move could not be undone. The next test found that (ops5/03). It now goes by the fleet as the proposing relay last heard of it.

**Tests.** Six cases in `tests/core/relay/move_test.cpp`, from `SharesNoTermWithAnOldHostThatCannotBeTold` on. Each failed without its fix.

**Cost and limits.** Undoing a move waits for most relays' records. If two moves within 10 minutes leave two such hosts, one time in 32 they have the same head start.
