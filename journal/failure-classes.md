# Curing the fault search's failures by class

**Problem.** After the four redesigns, `search` still failed on 7.6% of its seeds, one of which broke check 10. Six figures had also become worse, and [none had been traced](moved-seeds.md).
We read the timelines of most failures of 1,600 ordinary, 500 wide and 900 one-fault seeds. The classes are model-labelled.

## Check 10

Receipts had a pace of 33 a second. Reports, pages of the map and heartbeats each had their own, and so did the beacons and grants to an encoder that fetches the spine from a relay.
An encoder that restarted twice in a second drew all of them at once, which came to 61.

| option | verdict |
|---|---|
| A lower pace for receipts | No. The sum would again hold only by arithmetic that the next message breaks. |
| One token bucket for all, which starts empty | No. It would hold across a relay's restart too, but would hold up the restarted relay's first messages. |
| **One sliding window for all, behind the paces** | Chosen. What can wait stops 4 short of the limit, and the rest 2 short, so a report always fits. |

The window dies with the process, so a second that spans a relay's restart is bounded only by the paces.

## The classes that were cured

The counts are of the 117 failures of the first 1,000 ordinary and 500 wide seeds, unless a row says otherwise. Each cure was judged by replaying those seeds, which flatters it.

| class | seeds | cause | cure |
|---|---|---|---|
| A break of 1.45 to 1.5 s between servers costs a key | 7 | A session ended after 1.5 s of silence, and silence begins before a break does. | One lease of 1.7 s on the returned stamp, in place of three. 6 of the 7 pass. |
| A second key, after the relay that sent the first stood still | 6 | The next relay began the newest key afresh. | The viewer names its begun key and its whole blocks. Relays keep the last three. |
| A key just after a returning viewer's first picture | 5 | It waited for the replay's end. | On a link of 16 Mbit/s it begins beside the replay. 4 of the 5 lost the key. No small scenario that we tried shows this class, so it has no test. |
| A drain runs out in a full fleet | 10 | The spare said that the fleet was full, so for 1 s the viewer did not dial its own restarted relay. | It dials that at once. 6 of the 10 pass, and far viewers remain. |
| Left out when a counter that sends no frames is cut off | 6 | The viewer's lease ran out 0.1 s after a break of 1.5 s. And it waited 3.8 s to go back to its counter. | A lease of 1.8 s, and 1.9 s for the first return. About half remain. |
| A key crawls on a wired link | 1 | One lost packet that met a rare queue passed for a building's full uplink, and capped the seat at 3.5 Mbit/s. | That takes three losses. |
| A restarted encoder with an unreachable standby is 10 to 120 ms late | 5 of 1,600 | It gave the standby 0.3 s, which that had already had. | Relays that it had fed, and that have starved for 0.41 s, vote at once. 4 of the 5 pass. |
| A far joiner shows an old key just before the new one | 4 of 900 with one fault | Its deadline left out too little of a starved wait, and none of a sleep. | All 4 pass. |

The longer lease kept sessions alive through a dip of the encoder's uplink, and so showed that checkpoints overflow a link of 10 Mbit/s every 3 s. They now skip a link whose queue was full in the last minute.

## The regressions

| figure | finding |
|---|---|
| The first picture's p99 | Real. A key of up to 3.2 s is still in use, and a joiner hid what was over 3 s old on arrival. For 200 far joiners on 8 seeds the p99 was 1,399 ms in 0.5.0, 1,515 before the cure and 1,415 after, each within 30. |
| Freezes on real QUIC after a change of address | Noise. On 40 fresh seeds 0.5.0 has 42.8 a run and these cores 43.2, each within 1. |
| The time from a block's end to a live picture | Not shown. On 1,440 fresh returns the mean is 1,403 ms in 0.5.0 and 1,417 now, with 537 and 536 keys, and four rows of six are quicker now. The whole difference is in sleeps on weak links, 1,739 against 1,873 ms, which we did not trace. |
| `recovery.gap` in six saved scenarios | Three causes, in the 9 seeds that we read. In 2, a watcher's first picture of a new epoch no longer waited for the next, which is cured. In 2, a relay restarted and the new connection was slow. In 5, an overdue viewer showed an old frame shortly before a key, since it cannot know how much of its wait a block excuses. |
| Stuck viewers in `search-10029510` | In the one that we read, a far joiner's only relay restarts every 1.5 s, and each life is too short for its replay. Not cured. |
| Wide seed 55200175 | A drain that runs out, as above. It has a gap on 2 of 12 seeds, where it had 10. |

## A slow catch-up after a jam

In `backup-upload` a viewer was 22 s behind when its jam ended, and its rate had fallen to 300 kB/s. The replay took nearly all of that, so its key never came. A replay of over 7 s used to be ruled out only for a viewer that owed a key.

| option | seeds 1 and 2 |
|---|---|
| As it was | Seed 2 is live after 5.3 s. |
| No long replay while a key is on its way | Seed 1 has a gap of 2.4 s, since the deadline showed an old frame and nothing followed it. |
| **One step in each 250 ms meanwhile** | Both hold. |

## What was tried and taken out

- **Dialing at once when the last picture is over 3 s old,** for a sleeper of `faults` whose two spares never got their welcome through. Viewers with jammed uplinks then dialed at each stall, and one of `backup-upload` was 1.5 s late.
- **Holding the first frame after a long pause for 250 ms,** in case a jam has just ended. `bloated-uplinks` kept its 2 needless keys. The queue drains for 0.7 s, in which the relay still measures 1.5 s and rightly chooses a key.
  Only showing no old frame during a jam would cure that, and it would take away the slide show.

## Figures on fresh seeds

Other changes of the cores landed between these runs, among them checkpoints and batches.

| search | before | after |
|---|---|---|
| ordinary | 76 of 1,000 from 92,000,000, and 63 of 1,000 from 94,000,000 | 67 of 1,000 from 94,004,000 |
| `--one-fault` | 7 of 1,800 | 3 of 630 from 94,202,000 |
| `--wide` | 54 of 500 from 94,100,000 | not run |

So the cures, each of which holds in its own scenario, do not show in the totals. They were about 1.3 points of the ordinary search, and 1,000 seeds vary by 0.8.
We had expected 4.5% from replaying the failed seeds, which also counts those that any change of timing would have moved. No seed after the first run broke checks 1, 2, 3, 9 or 10, or `no_key`.
All three one-fault failures are far joiners who showed an old key's picture and were then sent the new key.

At full size on seed 8801, before these cures, `rough-day`, `rough-tree`, `quarrybend` and `full-house` held. `small-fleet` left one viewer out, whose counter had sent it no frames for 6 s and was then cut off. In `faults` one sleeper was 9 ms late.

## What remains

Of 43 failures in 600 seeds, halfway through this work:

| class | seeds | why it stays |
|---|---|---|
| A joiner meets an encoder that has just started, and then a second fault | 12 | A new encoder must wait 2 s for its first key, which leaves 0.5 s. Refusing the joiner would pass check 7, and make it wait longer. |
| No route for good | 4 | [Checks 6 and 7 conflict](bugs/k17-no-refusal.md). |
| Every server with the picture restarts at once, or two leaders' lines cross | 7 | A key is needed, and must wait. |
| Every usable relay restarts within the playout delay | 5 | Probes go at 0.2, 0.3, 0.5 and 0.9 s, so one lost handshake is too many. More would spend what Chromium allows. |

Moving the counter to the feeder by a handover would close `left-out`. It was not built, since each probation holds the common frame back and a paused relay would move hundreds at once.
