# What the search still finds (open)

**Found by** the fault search (K10, K11, K47, K50, K51, K72). At 1c25403f it failed 37 of 500 ordinary seeds from 8150000, and 44 of 500 wide ones from 8140000. We read the timelines of about 55 of those 81. The classes are model-labelled.

| class | examples | why it stays |
|---|---|---|
| No encoder with a source can be reached, for good | 8140359, 8140085 | [Checks 6 and 7 conflict](k17-no-refusal.md). That covers joiners too. One who asks at T needs a refusal by T + 4.1 s if the cut lasts, and may have none if it ends at T + 6 s. No server knows whether a scenario allows refusals, so `no-route` is no exception. |
| Every server that has the picture restarts within a few frames | 8150162, 8150260, 8150270, 8150371, 7500919 | The picture in hand outlasts the fault, so check 5 allows 500 ms. But a key is needed, and no survivor knows when the last was made, so check 9 makes it wait 2 s. Only storing each key's time before it is sent would shorten that. |
| The survivors hold only an older picture | 8150158, 8150193 | The same wait, for those who were ahead. |
| A relay is lost between its invitation and the viewer's answer | 8150194, 8150324, 8140059, 8140428 | [The viewer cannot know](../conflicts.md) whether it was counted. |
| A counter lets a stalled viewer go, and is lost before its release arrives | 8150148, 8140410 | The viewer cannot know whether the encoder heard of it. |
| A joiner meets a restart of the encoder and then a second fault | 8140021, 8140030, 8140114, 8140230, 8140252 | Each restart costs 2 s of its 2.5. |
| A key is lost with its leader | 8150239 | The next must wait 2 s. |
| Watchers need a key, and no side has the voters | 8150320, `search-97000122`, `search-97000205` | [No key can be made](refused-with-seats-free.md), so check 6 demands a refusal. The relay keeps their seats by name. The checker calls that an eviction if a picture in hand had outlasted the fault. |

So about half of the failures need a change of the promises, and the aim of halving their share is missed. The curable classes were small: [a failing relay](v06-k18-sick-relay-drops-all-members.md), [an idle counter](v06-k18-counter-that-sends-nothing.md), [a drain](v06-k18-drain-runs-out-beside-an-empty-relay.md) and [a stuck joiner](v06-k38-stuck-at-a-failing-relay.md).

## Fresh seeds after those cures

| search | first seed | failed | stuck | evicted |
|---|---|---|---|---|
| ordinary | 8330000 | 18 of 300 | 0 | 0 |
| `--wide` | 8320000 | 20 of 300 | 1 | 1 |
| `--lectures` | 8310000 | 36 of 300, and 41 of the same before | 2 | 1 |
| `--slow` | 8340000 | 13 of 200 | 0 | 0 |

The run of `--lectures` had [a tie-break](v06-k70-half-of-the-voters.md) that has been taken out since, and most of its gain came of that. None broke checks 1, 2, 3 or 9. Before the cures, `--one-fault` failed 3 of 2,000 from 8200000, with refusals counted.

## Two keys at once over TCP

Those cures turned seed 204465 of `far_helper_is_left_on_tcp` red. A far viewer's key stood still while TCP mended a loss, so it asked a second relay, also by WebSocket. Both then sent the same key, and it was back 461 ms late.
It now waits two round trips longer before it asks a spare that is on TCP too. Waiting for any spare made three other scenarios fail, since one on WebTransport is quicker.

## Tried, and taken out

A viewer keeps its request for a key at a relay that has sent it any key before, and not only while one is on its way. That cost a second key in 8150327. With that mended, the request went to and fro between two relays in `grafting`, which cost one there.

## A larger sample

Those 300 seeds were lucky. At 226cc201, 52 of 700 ordinary seeds from 12000000 failed (7.4%), and 109 of 1,200 wide ones from 11000000 (9.1%). We read about 125 timelines, and the classes are model-labelled.
The largest that could be cured was drains: [a seat that was never dialed](v06-k18-offered-seat-is-never-dialed.md), and [a false "Full"](v06-k10-draining-relay-says-full.md). Every stuck seed was [a stale end of the source](v06-k38-stale-end-of-the-source.md). Those cures made 13 of the 109 pass, and one of the 52.

These were read and left:

| seeds | what happens |
|---|---|
| 11000137, 11000562 | A counter stops hearing its viewers in mid-handover. No newer credit comes, so the probation fails and costs a key. |
| 11000941, `long-nights` | After a long queue has emptied, the relay sends its next frame 0.7 s late. The rate controller is our guess. |
| 11001030, 11001036, 11001173 | A drain runs out while every other relay is dead or cut off. `sim` notes no kill, since it counts those relays' seats. |
| 11000217 | A refused joiner is seated after all, and its welcome takes longer than its nominal round trip. The checker then calls its first key needless. |
| 8320203 | Two relays restart within the playout delay, and starved watchers of three others take their seats first. That is no regression: of 60 seeds of its scenario, 11 evict in 0.6.0 and 14 at 226cc201. |

## Seeds that looked like regressions

An independent test found three wide seeds that passed at 226cc201 and failed after b098db45. Any change moves some seeds, so each scenario was played on seeds 1 to 60, before and after.

| scenario | fails before | after | verdict |
|---|---|---|---|
| 94100267 | 13 | 7 | Chance. |
| 94100481 | 6 | 2 | Chance. |
| 94100153 | 5 | 26 | More than chance. With its drains and its long split moved at random by up to 2 s, 54 of 200 fail before and 71 after. |

In 94100153, relay 0's drain used to finish 0.25 s after a split began. Since b098db45 it does not, and both relays' drains run out 1.9 s apart, just after both encoders have restarted. Those who are in mid-handover then get a key, which is `needless-key`.
By reading, that is the price of [moving nobody to a relay that has no frames](v06-k10-draining-relay-says-full.md), and we kept the rule. Of 300 fresh wide seeds, four fail only at 226cc201, and none only now.

Two seeds of `--lectures` fail in the same way in 0.6.0:

- 9410174 loses the leader and half of the voters in a split, so its watchers need a key that no side can make. That is `lost-seat`.
- In 9410249 control is dead, and the leader is paused over its lecture's end. `sim` stops a lecture's encoders 1 s after the end even then, so nobody is left to say that the source has ended. A real agent keeps them until a bulletin ends the lecture. It passes without either fault.

## The latest search

| search, 300 seeds each | first seed | failed | stuck | evicted |
|---|---|---|---|---|
| ordinary | 13100000 | 17 (5.7%) | 0 | 0 |
| `--wide` | 13200000 | 25 (8.3%), and 29 of the same at 226cc201 | 0 | 0 |
| `--lectures` | 13300000 | 24 (8.0%) | 2 | 0 |
| `--slow` | 13400000 | 13 (4.3%) | 0 | 0 |

None broke checks 1, 2, 3 or 9. The two stuck seeds, 13300060 and 13300155, empty every living relay while control is dead, and fail alike in 0.6.0. Such a relay knows of no lecture and no other relay. `ACampusWhoseRelaysLoseTheirDisksWhileControlIsDown.LeavesNobodyStuck` shows that, marked `stuck`.
