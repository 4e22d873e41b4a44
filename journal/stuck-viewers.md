# Viewers who stay stuck

**Problem.** Check 6 calls a viewer stuck if it has a route to a running encoder, and gets neither a fresh picture nor a refusal for 10 s. The [fault search](fault-search.md) found one
in about 700 seeds, and we had not traced them. The aim was none in 10,000 fresh seeds, with no failure of checks 1, 2, 3, 9 or 10 or of the rules on who may be counted.

The records show nothing of a viewer's dials, so we printed each dial, request and close of one viewer beside them. That made most causes plain in a minute.

## The causes

We had guessed that leadership was at fault, since the earlier stuck viewers were its. Only one of these was. Most were a viewer that did not find a relay that was there.

| seed | cause | cure |
|---|---|---|
| 8001899 | Handshakes to dead relays filled the table of ten links, and pushed out the three that answered. | Only open links count toward the ten. The loser of a race is closed. |
| 8205847 | Requests to dead processes filled it, so each new dial was closed by the next. | The same. |
| 8200838 | A relay that had been silent once was tried last, and three dead ones always came before it. | One order for all: the longest untried, and a silence counts as a try. |
| 6000903 | After a split, the starved side's relays went on offering each other, and flushed the other side from every list. | A relay that hears no leader takes no offers, so it keeps its last view of the whole fleet. |
| 6000156 | Every relay that a joiner knew had restarted behind a cut, and knew of no other. New links also waited behind those that had said that they had nothing. | A relay that is cut off names those that its file lists. The link refused longest ago is asked first. The list has only relays with certificate files, as in `sim`, so this seed is not cured for a fleet of pinned certificates. |
| 8307505, 8205847 | A viewer dialed its dead relay every 800 ms. After about 14 failed sockets Chromium delays each new one by up to 5 s. | After 1.5 s that relay takes its turn with the others. |
| 8202881, 8303485, 8406168, 8800173 | A far viewer with 8% loss stayed on TCP, where a replay barely gains. Dead relays had spent its WebTransport budget, or a link to a dead process passed for the way back. | The first handshake to a relay that answers is free, and a new seat shows that the silence was not UDP's. |
| 7000675 | A viewer told a far relay that it was as near as its feeder. The relay took the difference for a queue and sent nothing, so it never became the feeder. | A slow handshake is distance unless the feeder's answers are late too. |
| 8204284 | A relay lost its session while its spare fed it, and then asked only the encoder, which it could not reach. Its viewers' requests for keys went nowhere. | It also asks the relays that it last had. At first they adopted each other in rings when the encoder was slow (9200382, 712 changes of parent against 310), so one that is not counted takes only those referred to it. |
| 7001140 | A viewer's least term moves with the clock for 500 ms. Two new terms chased it and spent the ration, and the third waited 10 s. | New terms back off from 1 s to 9 s, which allows a liar no more than before. |
| 8706470 | The only relay with the stream was full, so nobody offered it, and it could not refuse the viewer. | The same list, with the same limit. |
| 9309268 | The leader could make no key and so no frame. A relay with no frame to give put a viewer off, until its dead feeder was given up after 10 s. | It seats the viewer, and so tells it why. |
| 8601240 | A viewer whose relay was dead still said that it had a seat. A relay whose free seats were owed to others so put it off, with no refusal. | Only a viewer that borrows is put off. |
| 8201194 | A viewer whom every other relay refused was shown a picture ever older, and each picture put the refusal off. | A picture over 5 s old no longer did. [A standing refusal](#a-failing-relay-in-a-full-fleet) has since replaced that rule. |

The same searches broke other checks:

| seed | check | cause | cure |
|---|---|---|---|
| 8604317 | 1 | A relay heard a withdrawal and gave the seat up. An older hello, held up on another connection, then opened a new seat, and was sent a frame whose reference the viewer had lost. The viewer dropped it. | A relay remembers each withdrawal for 30 s. |
| 8608432, 9008998 | 4 | A hub that was cut from the encoder, either way, died before it could dismiss its relays, which carried their members to a new parent 1.9 s after the break began. | Each beacon says how long ago the root last heard that parent. This has a cost: in a tree whose site is 150 ms from the encoder, a cut of 1,300 ms now sends 17 viewers a key, where it sent 5. Up to 100 ms it sends none. |
| 7000455 | 2 | A standby that led for a moment did not record the frames that it decoded meanwhile. No picture was wrong. | It records them all. |
| 8308216 | 3 | After a new term, four of the five spine slots held frames that could never become common. The fifth was always newer than the slowest member. | A new term frees them, as a new leader does. |
| 9100783, 9200436, 9205276 | 3 | A relay drops its members before the common frame is 4 s old. After a new term it took that term's first frame for the common one. | It goes by the frame that was declared. |
| 8306074 | 4 | A relay vouched for a guest, whose new counter counted it and died. The first then began to count it, with no key. | A relay that has vouched never begins to count. |
| 8204781 | 4 | A viewer closed the link to its former counter with no goodbye, and that relay died still counting it. | It says goodbye. |
| 7002153 | 9 | A leader was paused as its key landed, so the key counted from the pause's end, when its votes had run on. | Each encoder tells the other when its last key counts from. |

One case of check 9 stays open, and no design can close it. If that pause ends after the other encoder has made its key, nobody could have known. It needs a pause that begins while a key's last packet is on its way to the first relay, and came twice in about 190,000 seeds (8607482, 14004724). In the second the pause began 0.7 ms too early.

## The stuck seeds of the first 100,000

We traced all 19, and seven older ones that still failed. A line for each second, with the viewer's links, its refusals and the age of its pictures, sorted them in a few minutes. We had guessed that far viewers were slow to
catch up, since 17 of the 19 were far or weak. That was only why the same faults hit them first.

| seeds | cause | cure |
|---|---|---|
| 15 of the 26, such as 10076931 and 10029510 | The viewer's relay fails again and again, and the others are full. | [Below](#a-failing-relay-in-a-full-fleet). |
| 10031347 | Two starved relays seated the viewer in turn. Each seat ended the search, and each new search first waited 1.4 s, so it never dialed a third. | A search goes on until a frame has been verified. |
| 10072504 | A joiner whose site was dead tried its three dead relays by TCP too, before the one that it had not tried at all. | After the second try, a relay's turn goes by its last dial on either carrier. |
| 13000866, found later | With three sites, the search went to and fro between a dead one and a starved one. | The site that was dialed longest ago has the turn. |
| 10037836, 9101340 | A viewer who had watched for a few seconds knew 7 relays of 66, and lost them all. | A relay names others at intervals of a quarter of the seat's age, up to 4 s. |
| 10013255, 10019484, 10046348, 10049364, 10050276 | Several faults and a wait for the fence add up to just over 10 s. | None. Four pass now, but only because the cures above moved their timing. |
| 10080875, 8705628 | See [what remains](#what-remains). | |

Three failures of other checks were traced with them.

| seed | check | cause | cure |
|---|---|---|---|
| 9404544, 10022820 | 4 | The count moved while the old counter's answer was on its way, and that answer put the next hello off for a second. The old relay was lost in that second, still counting the viewer. | A relay that says that it counts the viewer is told the viewer's state every 75 ms. |
| 10040774 | 3 | A relay dropped its members for an old common frame only while the source was live. So they were still members in the 50 ms after a restarted encoder came back. | The condition is deleted. |
| `newcomer_overtakes_a_redirect` | 11 | This saved finding went red again. A far viewer asked its two spares in turn, and a newcomer took the second one's last seat meanwhile. | Both spares hear at once that it has stalled, and hold a seat. In 3,000 full fleets check 11 failed 17 times with this and without it, so it closes only that window. |

### A failing relay in a full fleet

Such a viewer is shown a few old pictures in each moment that its relay works, and is turned away everywhere else. The page said "Slow connection", which blamed the student.

| option | verdict |
|---|---|
| an ordinary refusal after 7 s with no live picture | The viewer gives up its seat, gets it back at the next good moment, and the notice flashes. It passes the check and tells the student nothing. |
| **a refusal that stands until a live picture comes** | Chosen. The viewer keeps its seat and its old pictures, and the page says that no other server has room. It needs two refusals 5 s apart with no live picture between. |
| the same, for final refusals only | Five seeds stay stuck. In a small fleet the full relay redirects the viewer to the failing one. |

The viewer cannot tell a failing relay from a failing link of its own. A second reader showed that with a link that drops for 700 ms in every 4 s, so the notice names both.
Nor can the relay tell, so its word that the link is too slow does not hold the notice back (10034407). That seed also leaves a healthy viewer no member for some seconds, which is not cured.

Where the relay's breaks last under 1,300 ms, the checks conflict. Check 6 demands a picture or a refusal, and our checker counts a refusal in so short a block as an eviction, though the viewer keeps its seat.
Four of the 15 seeds now fail `join.evicted` for that reason. We left the checker as it is.

**A wrong turn.** We also let a viewer have another key whenever its key was over 3.2 s old on arrival, which deleted a flag and cured two seeds. The second reader found that a link of 1 Mbit/s then drew 12 to 28 keys in three minutes where it had drawn 2,
and showed as few as a fifth of the frames. No test had caught that. It was in 51f4971, and d2af1e2 takes it back.

## A key that was begun in a jam

In `cases/backup-upload.json` a viewer's uplink queues for half a minute. The relay begins a key, gives it up when no answer comes, and may begin the next only 2 s later. If the jam cleared meanwhile, the viewer
replayed 24 s of the spine, which took 4.4 s where check 8 allows 4.

| option | seeds of 16 that fail a check |
|---|---|
| as it was | 6 |
| begin no key into a jam, if a replay is possible | 6 |
| **a key that the relay gave up does not put off the next** | 0 |
| both | 0 |

The second was our guess, and only moved the key to just after the first picture, which check 5 forbids.

## What we tried and dropped

- **A refusal whenever nothing comes for 8 s.** It would pass check 6 in every case above, and show no student a picture. It would also break `refusals: none` in any long outage of a lone encoder. We did not build it.
- **Dialing faster.** This was our first thought for every seed. It helps only while the dials succeed, since browsers punish those that fail. So the pace is 400 ms only while the feeder answers and the table has room.
- **No long replay for a viewer who needs a key in any case.** On `building-returns` the median viewer was live 1.9 s sooner, but the last was 1 to 2 s later and had no picture for 6 s. Stopping a replay that had begun raised the seeds with a gap over 500 ms from 462 to 629 in 10,000.
- **A refusal 7 s after the last fresh picture.** It cured one of two viewers in 8404252, whose relay hears them a quarter of the time while the other is full. Each burst of frames ended the other's chain of redirects.
- **Telling a new seat of other relays twice a second.** In 8705628 four of five relays are lost, and viewers who had watched for 3 s had not heard of the fifth. It cured them, but not the joiners, whose four contacts are all dead. Dropping it for that was a mistake, and it is back in another form.
- **Judging a viewer from the other side of a split by its capture number.** A leader that inherits no frame starts those numbers again, and 2 seeds in 10,000 then left whole classes stuck.

## The searches

Each row is 10,000 seeds that we had not looked at, unless it says otherwise.

| cores | first seed | fail any check | stuck | checks 1, 2, 3, 9, 10, and who may be counted |
|---|---|---|---|---|
| 3ee61a8, 3,000 seeds | 8,000,000 | 331 | 2 | 1 |
| about b658e5e | 8,200,000 | 1,199 | 7 | 1 |
| after the second round of cures, the same seeds | 8,200,000 | 1,183 | 0 | 0 |
| about the same cores | 8,300,000 | 1,153 | 6 | 3 |
| after the third | 8,400,000 | 1,087 | 3 | 1, a false alarm |
| about ffd30b6 | 8,600,000 | 1,158 | 4 | 3 |
| a little before 86ca034 | 8,700,000 | 1,103 | 5 | 0 |
| 86ca034 | 8,800,000 | 1,079 | 1 | 0 |
| cc1dfcf | 9,000,000 | 1,082 | 1 | 1 |
| 8b65e7d | 9,100,000 | 1,075 | 3 | 1 |
| b11327d | 9,200,000 | 1,112 | 2 | 3 |
| ae3949b, 20,000 seeds | 9,300,000 | 2,169 | 3 | 0 |
| efd09fd | 9,400,000 | 1,088 | 1 | 2 |
| efd09fd, 100,000 seeds | 10,000,000 | 10,676 | 19 | 3 |
| 51f4971 | 13,000,000 | 1,134 | 0 | 0 |
| 26ec04c | 14,000,000 | 1,138 | 1 | 1 |

The third row is why only fresh seeds count. Curing every seed of a range says little about the next, since each is a pile of faults that comes once in thousands.

## What remains

The aim was met on one range at 51f4971, and is missed on the next at 26ec04c, whose cores are today's. Of the 26 older stuck seeds, three were still stuck at ea298a6.

| kind | seeds | why it was left |
|---|---|---|
| A joiner's four contacts are all dead. | 8705628 | A real page has just had them from a running relay. Only a list of the whole fleet would cure it. |
| Kills, new terms and the fence each put the viewer's key off, for over 10 s in all. | 10080875 | No single wait is too long. |
| No key can be made, and a far viewer is 6 s behind. Its relay twice takes the replay for too long and says so, which costs the seat. The old pictures between put the refusal off. It is live after 11 s. | 14000769 | Refusing it at once would pass the check, and leave it with no picture until keys can be made again. It should keep its seat and be told, which we did not build. |
| Several waits add up to just over 10 s. | 10050276 | It passes or fails with any shift of timing. |
| A few relays of 70 have the stream, and the viewer dials one every 800 ms. | 10019484, at times | Dialing faster would storm a fleet whose only encoder is down. |

These are the failures of other checks that are traced and not cured.

| rule | seed | cause |
|---|---|---|
| `membership.no_key` | 9404325 | A viewer moves its count, and confirms a key for the new relay. The old one has let it go, but loses 85% of its packets, and its session ends before that report gets through. If that falls between the key and the promotion, the key came up to 0.4 s too early. Only a second key would be safe, and check 5 forbids it wherever the old relay lives. |
| `common.unconfirmed` | 10059922 | After three kills of the encoder and a partition, 78 relays looked for parents at once. For 0.4 s they formed chains 14 deep, and rings. The checker follows citations 16 deep, and with 128 the rule holds. We did not find which referral closes a ring. |
