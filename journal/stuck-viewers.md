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
| 8201194 | A viewer whom every other relay refused was shown a picture ever older, and each picture put the refusal off. | A picture over 5 s old no longer does. |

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

One case of check 9 stays open, and no design can close it. If that pause ends after the other encoder has made its key, nobody could have known. It needs a pause that begins while a key's last packet is on its way to the first relay, and came once in 60,000 seeds (8607482).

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
- **A refusal 7 s after the last fresh picture.** It cured one of two viewers in 8404252, whose relay hears them a quarter of the time while the other is full. Each burst of frames ends the other's chain of redirects, so it never holds a refusal. That seed still fails.
- **Telling a new seat of other relays twice a second.** In 8705628 four of five relays are lost, and viewers who had watched for 3 s had not heard of the fifth. It cured them, but not the joiners, whose four contacts are all dead. That seed still fails.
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

The third row is why only fresh seeds count. Curing every seed of a range says little about the next, since each is a pile of faults that comes once in thousands.

## What remains

The aim is missed: about 2 seeds in 10,000 still have a stuck viewer. Those that we traced are of three kinds.

| kind | seeds | why it was left |
|---|---|---|
| The viewer's relay fails again and again, and every other is full. It is shown old pictures, and never holds a refusal. | 8404252, 8606524, 8607372, 9307753, 9313331 | A refusal that the next burst of frames takes back would pass the check, and tell the student nothing. |
| Every relay that the viewer knows is dead or out of its reach, and the one that works was never named to it. | 8705628, 9101340 | Only a list of the whole fleet in each player would cure it. |
| A far viewer searches for some seconds, and then needs as long again to catch up. | 7000390, 8504510 | At a round trip of 250 to 360 ms a replay barely gains on the stream. |

Check 4 failed in 3 of the 110,000 seeds of the last two rows, and we traced two of them (9404544, 9404325). A viewer moves its count, and confirms a key for the new relay. The old one has not heard the goodbye, or has not got its report through, and is lost
before the new one counts the viewer. So the viewer was dropped with the old relay, and its key came up to 0.4 s too early. Repeating the goodbye until it is answered would cure the first seed and not the second. We did not build it.

The search of 100,000 seeds came after the last change to the cores, so nothing that it found is cured. Of its 19 stuck seeds, none was traced. In 17 the first such viewer is on a `far` or `home_weak` link, and the longest reported wait is 21 s.
No seed of it showed a wrong picture. These are its other failures that are not about a gap or a join:

| rule | seeds | what we know |
|---|---|---|
| `common.unconfirmed` | 10059922 | The message is misleading: the relay had sent the report. After three kills of the encoder and a partition, citations of 78 relays ran more than 16 deep, which is as far as the checker follows them. With that limit at 128 the rule holds. We left the limit, because so deep a tree is itself a fault, and we do not know how it formed. |
| `common.age` | 10040774 | The newest common frame grew 4,057 ms old while the only encoder was killed every 1.8 s and cut off in between. Not traced further. |
| `membership.no_key` | 10022820 | It has the same message as the race above. Not traced. |
| `return.leaders` | 10029783, 10005232 | The lead changed two or three times while no fault began or ended. Not traced. |
