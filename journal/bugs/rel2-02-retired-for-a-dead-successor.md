# A retired encoder sent every relay to a dead successor

**Found by** an independent test of the fix of [encoders/04](encoders-04-moved-encoder.md), which caused it, as rel2/02 and rel2/03. It was never released.

**How it showed.** After a move, one stale DNS answer retired the new encoder, and the fleet went dark once the old one was stopped. So it did when a move was undone while the relays were stopped. 0.4.0 came back in 4 s.

**Cause.** Only a relay that had seen the name change could end a retirement.

**Fix.** It also ends when most of the relays that the encoder had come back stranded for 3 s. They ask it only if their names mean it. It then makes no key for 2.5 s.

**Not taken.** Believing any one relay. A single relay with an old record that is cut off from the successor would then start a second stream.

**What failed.** A successor that was only away [then served beside the old encoder](seat3-01-two-encoders-after-a-move.md).

**Open.** If half of the relays or more never come back, the retired encoder needs a restart (seat3/03, `retired-with-few-relays`). The find's script allows a freeze of 8 s, and measures 8.0 to 8.4.

**Tests.** `MovedEncoder.ThatIsLostGivesTheFleetBack…` fails without the fix. `ThatIsBrieflyCutOffKeepsTheFleet` and `ThatMostNamesMeanKeepsTheFleetThroughALongCut` guard the other side.

**Cost.** The two cases freeze for 6 and 8 s, where 0.4.0 took 1 and 4.

This mechanism was later [replaced](core4-01-two-hosts-in-a-move.md). The tests are in `tests/core/relay/move_test.cpp`.
