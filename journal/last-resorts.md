# Failures that came of a decision that was never taken back

**Problem.** After [the cures by class](failure-classes.md), `search --wide` failed on 75 of 700 seeds from 95,100,000, and the ordinary search on 19 of 400. We read nearly all of their timelines, and those of
`--lectures` with the real control logic. The classes are model-labelled. The ordinary failures were a long tail of piled-up restarts. Most of the wide ones that could be cured had one shape:
a server or a viewer acted on a fact that was true for a moment.

| class | seeds | cause | cure | of those seeds, pass |
|---|---|---|---|---|
| A draining relay refuses everyone, and counts nobody new | 13 of 700 wide | Its permit stood, though the relay that was to take over had failed. | It is open while its map shows no other that serves. | 7 |
| The standby takes over from a leader that is as good | 2 of 700 wide, 1 of 65 with lectures | A presenter or a voter came back to both encoders, and the standby heard first. In a plain scenario that was four needless changes of leader in four returns. | It gives way for 0.3 s after any gain of its own. That replaces the wait after the other's start. | 2 |
| A joiner waits for a restarted encoder's first key | 4 of 700 wide | The old key might not stand in, since it was from a time when the *standby* lacked its source. | Relays keep the earlier `live_since` if the stream was live throughout. | 2 |
| A refusal for lack of voters that are back | 2 of 1,100 | The viewer took a word of up to 0.75 s ago as its answer. | It waits until its answer is due, and then asks once more. | 2 |
| Left out after a relay's pause of 1.4 s | 2 of 1,100 | The relay judged its members before it had read their messages. | Its first review reports no frame, and demotes nobody. | 1 |
| An old picture after a refusal | 1 of 700 wide | The deadline of its absence still ran. | A refusal ends it. | 1 |
| A pool's only encoder restarts 1.8 s late | 1 of 65 with lectures | It deferred to a slot that was vacant. | It counts as alone. | 1 |
| A joiner is 30 to 110 ms late after the leader's restart | 4 of 830 wide | Its own vote sat out for 2.36 s, of the joiner's 2.5 s. | With the standby's vote and most voters' it needs none, and waits 2.03 s. | 3, in which the standby is heard |
| Two keys for one lost decoder | 1 of 400 wide | It was sent the key that it had joined with, which had been credited already. | The end of a tenure forgets that. | 1 |
| A relay's report is left out just after a merge | 1 of 12 of `heal-clean-split` | To the root, a member who is still on the other line trails by the whole split. | It declares nothing without that report for 1.5 s. | 1 of 1 |
| No key for good | `dead_feeder_hides_a_blocked_fence` | The voters had moved below the one relay that the leader heard, and so dropped their links to the standby. | Up to 64 relays keep that link while their leader lacks voters. | The class is back 8 s after the restarts, which is still late. |

The standby's wait has a price: where only it gets a source, the picture comes 0.3 s later. On one fresh seed a key went out in that time, and a joiner was late.

The earlier first key moved a test into an older bug. A second change of size while the first one's key was being coded saw the fence still open, and stopped the stream for 2 s. It now waits like any other.

## A key at the end of a jam

`bloated-uplinks` had three keys that were no quicker than the replay beside them. The first confirmations out of a jam still measure its whole delay.
So a queue now counts only as far as the step in hand has waited. In a jam that lasts, that puts the key off by a few hundred milliseconds.
Seed 1 now holds. Seeds 2 and 3 have one miss each in some 370 jams: a gap of 530 ms, and a key for a viewer that was over 7 s behind.

## Tried, and taken out

- **Beginning a key for membership with the last 3 s of any replay.** It cured 1 of 6. In most, the viewer did not yet know that it owed one, since its old counter was silent. Giving that up sooner would add keys.
- **Treating a relay's only member, when silent, as a sign that the relay is deaf.** It cured none of 3.
- **Linking a relay that is below another to its leader too.** That gave the leader its vote, so the link was dropped, and so on for ever. `search-10050276` lost seats on 4 of 12 fresh seeds, and loses none now.
- **Two reviews of grace after a pause.** A relay that paused again and again then never reported a frame. `short_pauses_in_a_row` left viewers out on 2 of 12 fresh seeds, and on none with one review.

## Not cured

- **A standby with only a still image does not lead when a site is lost with the leader** (2 of 700, everyone stuck). If it did, joiners on that side of a mere split would get the image in place of the lecture.
- **A relay dies between its invitation and the viewer's answer** (4 of 1,100). We suspected a slow promotion, but in each the relay was lost within a round trip or two of inviting.
- **A drain runs out in a full fleet** (5 of 400 wide). Its viewers go back to the restarted relay by WebSocket, which takes a far one too long. Racing WebTransport would save a round trip.

## Figures on fresh seeds

Other changes of the cores came between the two columns, and two small cures after the second.

| search | before | after | target |
|---|---|---|---|
| ordinary | 19 of 400 | 35 of 725 from 98,000,000: 4.8% | 5% |
| `--wide` | 75 of 700 | 62 of 700 from 98,100,000: 8.9% | 7.5% |
| `--one-fault` | 3 of 630 | 3 of 2,340 from 98,200,008, of three kinds: 0.13% | 0.3% |

So the ordinary search has not measurably moved, and the wide one's gain is about one standard error. None of the 3,765 seeds broke checks 1, 2, 3, 9 or 10, or `no_key`.
`--lectures` failed on 15 of 160 halfway through. On seed 9801 the three power cuts, `faults` and `full-house` held all twelve checks at full size.

## A larger sample

The figures above were lucky. These are from before and after the time shift and the restraint behind shared queues. One small change of failover came later still.

| search | 11c3841c, from 101,000,000 | 307ad105, from 102,000,000 | target |
|---|---|---|---|
| ordinary | 78 of 1,200: 6.5% | 80 of 1,200: 6.7% | 5% |
| `--wide`, 100,000 seeds on | 103 of 1,200: 8.6% | 130 of 1,200: 10.8% | 7.5% |
| `--one-fault`, 200,000 seeds on | 5 of 2,160: 0.23% | 4 of 2,160: 0.19% | 0.3% |
| its worst kind, a lone encoder's crash | 3 of 240 | 2 of 240 | 1% |

The wide search's rise is under two standard errors, and was not traced. None of the 9,120 seeds broke checks 1, 2, 3, 9 or 10, or `no_key`.

| at full size | 11c3841c, seed 9901 | 307ad105, seed 9902 | 307ad105, seed 9903 |
|---|---|---|---|
| `rough-day` | 1 needless key | 1 left out | holds |
| `quarrybend` | 1 needless key | 1 left out | holds |
| `small-fleet` | 1 left out | 12 left out | 8 left out, 1 needless key |
| `faults` | holds | 1 needless key | not finished |
| `rough-tree`, `full-house`, `staggered-boot`, `three-come-back` | hold | hold | hold |
| `power-cut-600s` | not finished | holds | not finished |

## Three seeds that lose seats

In seeds 97000122 and 97000222, restarts wipe the picture, and for good no encoder can reach the other or more than half of the voters. In 97000205 that lasts for some seconds.
Their watchers are refused for want of a key, or by a full relay. A key from such a side would break check 9 if the other side lived, which is [the known conflict](bugs/refused-with-seats-free.md). We changed nothing.

## What was not deleted

`RecentAudience`, the larger count that `Uplink` keeps while a fleet gathers, and the three offers in a refusal all remain. The cores had 276 named durations at 075a47db, against an aim of 225.
Of those that share a name, nearly all have different values and meanings, so merging would gain about three. The rest would take removing rules.
