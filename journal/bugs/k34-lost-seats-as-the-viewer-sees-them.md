# K34: watchers lost their seats in a full fleet (the viewer's part)

**Found by** `search --full`, and `scenarios/small-fleet.json`.

**Cause.** When every relay restarted at once, watchers dialed nothing for 1.4 s, and newcomers came first. [They now dial after 0.2 s](k30-silent-links.md).

**Result.** Of the 400 seeds from 70000, two lost a seat and one evicted a viewer. Of 700, one now loses a seat and none evicts. In seed 70426 every server restarts while the watchers are cut off from them all, so nothing in the fleet knows of them (`lost-seat`).

**What is left in `small-fleet.json`.** A relay's viewers can still find both spares full: one run of seed 1 had two gaps of 509 and 581 ms, and another none.
A viewer that a spare feeds is also no member for up to 3 s while it is cut off from its counter (`left-out`). The counter must drop it after 1.35 s, and a key is allowed only after 1.5 s.
A cure needs the feeder to pass its reports on, or a handover between two relays that are both well. Neither was built.

**What failed.** After a long block, a viewer can show one frame that is many seconds old, and then stand until its key. Hiding such frames for 2 s, as after a sleep, cured 3 needless keys in 300 seeds and caused 6 new gaps over 500 ms. It was dropped.

## Four more ways in which the viewer lost its own seat

**Found by** `search --full`. Of the 1,200 seeds from 52000000, four lost a seat and three evicted a viewer. With these fixes, two and two do. The causes were traced on those seeds.

| seed | cause | fix | test, in `FullFleet` |
|---|---|---|---|
| 52000276 | After a break of 1.3 s, a far browser sent nothing for a second more. The viewer took its spare's "Full" after a freeze of 2 s. | It waits 3 s, of the 4 s that check 6 allows. | `IsNoAnswerToAWatcherWhoseOwnRelayIsSlowToHearItAgain` |
| 52000890 | A page that had just reloaded had shown no picture, and so left its paused relay as a joiner does. | A page that came with a pass goes on asking there. | `GivesASeatBackToAPageThatReloadedJustBeforeItsRelayWasAway` |
| 70990 | A viewer whose relay was dead said that it had a seat. Relays with no stream then neither seated it nor held a seat. | A seat counts only if its relay was heard within 1.5 s. | `SeatsAWatcherWhoseRelayIsLostWhileTheEncoderIsAway` |
| 52001031 | Joiners got passes from a relay that could make no key, and so were level with watchers. | One that has never watched drops its pass then. | `OwesNoSeatToAJoinerThatWasOnlyToldThatNoKeyCanBeMade` |

**Cost.** A student whose relay is lost in a full fleet is told "Full" a second later.

**What is left.** Fresh seeds show no gain. Of the 400 from 53000000, two lose a seat and two evict a viewer. Three of those did so before, and 53000128 is new. They are traced below.
Seeds 70426, 70734, 70761 and 70990 now keep their seats, but only the last had a cure of its own.
`small-fleet.json` holds all twelve checks on seed 3. On seed 2 two viewers are left out when relay 6 is cut from its viewers (`left-out`).

## A watcher hung up on the relay that held its seat

**Found by** `search --full`, in the scenario of seed 53000061.

**Cause.** A relay that can get no key lets its viewer go, and keeps the seat while that connection waits. When another relay then said "Full", the viewer closed all other connections that had turned it away, that one too. A newcomer got the seat.

**Fix.** A watcher keeps the connection to a relay that lacked only a key. The test is `FullFleet.IsNoReasonToHangUpOnARelayThatHasASeatAndLacksOnlyAKey`.

**Result.** Of 60 seeds of that scenario, 6 lost a seat before, and 2 do now.

**Tried and undone** (`redial-loop`). A viewer with no seat closes those connections at each redirect too, and dials them again at once, up to 60 times a second.
Keeping them until a refusal with no offer cut a joiner's dials from 34 to 4 or fewer. But they then filled the table of five, so the viewer closed a connection on which it had asked, and lost its new seat (`crowded-door`, seed 21).
`FullFleet.IsNotDialedRoundAndRoundByAJoinerThatIsOfferedASeatOutOfReach` is marked.

| seed that still fails | cause |
|---|---|
| 53000053, `seats.lost` | A newcomer is seated 78 ms after another relay is cut off for good, before anyone can know. |
| 53000128, `seats.lost` | Every server restarts. A relay that has not yet heard a returning watcher seats a newcomer, 75 ms before a far watcher asks. |
| 53000005 and 53000380, `join.evicted` | Seats are not the cause. In a split with changes of leader no key can be made, and watchers are told so. |
