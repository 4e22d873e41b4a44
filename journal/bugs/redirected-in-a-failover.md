# A viewer that is redirected in a failover freezes for longer

**Found by** `played.quarrybend`, which plays the customer's scenario at a fifth of its size.

**How it shows.** A relay is cut from its viewers. One of them is redirected by three full relays in turn, and has a gap of 502 ms, where check 12 allows 500.

| `quarrybend` at a fifth | 83e4f6d | e676a6e | 6a3129e |
|---|---|---|---|
| worst gap on seeds 1 to 3, ms | 262, 313, 402 | 257, 321, 419 | 502, 470, 434 |
| seeds of 14 that break check 12 | 1 | not run | 5 |

**Cause.** Both of the viewer's spares were full, and had said `ready` all the while. A full relay withheld that only if the fleet had three free seats for each relay, and this fleet has one or two.
The viewer then dialed the first relay on offer, which had two seats and lost them to its neighbours, though another offer had seven. Each such try costs three round trips.
We had suspected bec68a1, but the traced viewer asks no relay twice, and 83e4f6d has the same fault.

**Fix.** A relay with no free seat is not `ready` if the fleet has one for each other relay. A stalled viewer follows the offer with most seats first, counting up to eight.

Each part was measured by itself, on that fleet with a light stream, a third of its viewers on weak or far links, and seven relays cut from their viewers in turn:

| 8 seeds | 83e4f6d | a11951b | `ready` alone | the order alone | both |
|---|---|---|---|---|---|
| gaps over 500 ms | 18 | 26 | 10 | 15 | 6 |
| viewers with a gap over 250 ms | 1.6% | 1.8% | 0.8% | 1.5% | 0.7% |

`quarrybend` at a fifth now holds all twelve checks on the 14 seeds from 101. Its worst gap is 441 ms, and the next 194.

**Tests.** `Spare.IsReplacedWhenItFillsUpThoughTheOthersHaveOnlyAFewSeats`, `Spare.ThatRedirectsIsFollowedByTheOfferWithMostRoom` and `played.quarrybend`.

**Cost.** With one to three free seats for each relay, viewers change their spares more often. In that scenario they dial about three times as often, which is once in 7 s.

**What is left.** Both spares can still fill up during the failover itself (`long-gap`).

**Other saved scenarios that moved between 83e4f6d and 6a3129e,** on 24 other seeds each:

| scenario | before | after | why |
|---|---|---|---|
| `only_the_way_up_is_cut` | 1 | 5 with a needless key | It shows from f18a150 on. [A joiner accepts an invitation from a deaf relay](invitation-from-a-deaf-relay.md). |
| `joiner_makes_do_with_an_old_key` | 1 | 4 left out | [Fixed](k31-left-out.md#a-counter-that-dies-just-before-the-viewer-gives-up-its-seat). |

Fifteen more exceeded their ceilings. Thirteen of them fail about as often before as after on other seeds, and two were not compared.

**Saved scenarios.** With these changes and the others of that day, three first seeds miss what they did not. We played other seeds on a11951b and on the new cores, to tell chance from harm.

| scenario | rule | seeds | failing before | after |
|---|---|---|---|---|
| `open-day` at a hundredth | `join.refusals`, `membership.left_out`, `recovery.gap` | 10 | 5, 6, 2 | 6, 2, 1 |
| `dead_relays_spend_the_dial_budget` | `recovery.gap` | 100 | 6 | 5 |
| `lossy_relay_in_a_full_fleet` | `return.stuck` | 120 | 18 | 21 |
