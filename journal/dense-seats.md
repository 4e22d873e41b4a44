# 750 seats on a gigabit

## The problem

A seat reserved 1.25 times the cap, and the lowest cap was 3.2 Mbit/s, so a gigabit seated 250. [A real lecture sends about 0.5](../docs/capacity.md#bytes-for-a-viewer), and so a full link stood idle for seven eighths of the time.
Lowering the cap does not help: at 1.0 the encoder drops captures, and viewers freeze. Seats cannot follow the mean either, since all lectures may turn their pages at once.

**The limit.** The synthetic film needs 0.45 Mbit/s at its coarsest. With mixed links, a seat really takes about 1.15 times its frames and 0.1 Mbit/s, so a gigabit could seat about 1,550. The real limit is the picture that a student will accept, which `sim` cannot tell.

## The design

[The cores' notes](../src/core/README.md#dense-lectures) state it. These were the choices.

| question | choice | why |
|---|---|---|
| Who decides a frame's size? | The core gives the source its room, and the source picks the quality. | Only a codec knows what a byte buys. A source that states no `least_mbps` is never given a guarantee. |
| By which clock is the window kept? | That of the captures. | A frame is due a fixed time after its capture. A new leader then needs nothing from the old one: it takes the window as spent at the newest capture that it knows. No field of the frame's header was needed. |
| What does `max_kbps` say in a dense lecture? | Still the cap. The guarantee is a tagged field. | An older relay is safe with no negotiation. Beside a new one on the same dense stream, a real relay of 0.7.0 offered 249 seats against 859. It names no frame as carried, so nothing is lent. |
| What may be lent? | The booked seats of dense lectures that are idle, and at first, to a lone lecture, the seats that are kept for a lost relay. [That was taken back](#the-misses-traced). | Any seat that a newcomer could take counts as busy, so a join never takes a loan back. The price is that a lone class gets only 5% more seats than it booked. Beside other lectures the reserve stays open, since they lend each other far more. |
| When may a campus have a dense lecture? | While every agent and recorder offers a least rate. A relay that offers none is only left out of such lectures. | A standby of 0.7.0 would take over at the cap, and overfill every relay. If one relay with an assumed link had stopped all guarantees, adding a relay could have taken seats away from a booked term. |
| What does a hall assume of cores? | For a guarantee, that a relay has the threads that its link wants. | The file's arithmetic counts one thread. By that, 3,000 on three relays of 10 Gbit/s would have lost picture for nothing. |
| What about pages of 0.7.0? | A spare makes one that does not say `is_patient` wait for the extra delay. | Such a page asks at each page turn. A rule for all pages would have delayed every failover of the new ones. |
| How many seats are spare? | 5%, where a cap leaves 15%. | Here the picture pays for them. With 15%, most dense classes would get a tenth less. |
| Who pays for lossy viewers? | Newcomers at once. Watchers only once over a quarter of the audience is lossy. | Losses waver, and one who was watching must find its seat. |

**One budget.** The host resized a part for each lecture every 250 ms, and each thread had a bucket of its own. A thread could not use another's idle part, so a loan that was good on paper would have overfilled it.
Now the ledger gives the parts, and the link is one atomic time that all threads advance, in steps of 100 us. The host's sharing round and the workers' buckets are gone. `EgressPace` stays, since it is the congestion control that encoders need too.

**The guesses at owed seats stay, but no longer bind other lectures' watchers.** Each lecture held seats for the viewers that it was missing a moment ago, and for its lossy ones. When a relay died, the lectures of a campus so refused each other's watchers beside empty seats.
We then switched each guess off in turn, under the 57 saved runs that are about seats:

| without | runs that fail |
|---|---|
| the count of the missing | 3: a lone relay that restarts, and a far class whose servers all restart or are lost. Those viewers can reach no relay that could be told of them. |
| dealing the owed seats round the relays, with shares rounded up instead | none, but that saves ten lines |
| a booking that follows the free seats, with an even part instead | none of these. Its own unit tests were not run. |

The design that would delete them all lets holders of a pass in below the guaranteed rate, which the fifth promise forbids. So they were kept.

## Results

The first three rows are in `sim` at 52fbf7c0, on seeds 7301 to 7305, which were not used before. Each figure is the worst of the runs.

| scenario | seated | lowest frames a second | freezes | delay p99, ms | `picture_share` | runs in which all checks hold |
|---|---|---|---|---|---|---|
| `dense-gigabit` | 797 | 29.6 | 0 | 657 | 0.22 | 5 of 5 |
| `ten-at-once` | all 770 | 29.8 | 0 | 577 | 0.23 | 5 of 5 |
| `dense-lecture` | all 3,000 | 29.7 | 0 | 543 | 0.70 | **4 of 5** |
| the same in `trial`, with 95% of viewers in modelled time | all 3,000 | 29.8 | 1 | 553 | 0.69 | 3 of 3, and a fourth that was spoiled |
| `dense-campus`, one seed, at 16ee37c3 | all 12,000 | 29.8 | 0 | 546 | 0.91 | 1 of 1 |
| `town-hall`, one seed, at 522f5749 | all 20,000 | 29.6 | 1 | 550 | 0.85 | 1 of 1 |

In no run of `dense-lecture` had more than one viewer a raw gap over 250 ms. The last was a member again 4.5 s after its relay's loss. These are the misses:

- In `dense-lecture` 7304, one viewer had a raw gap of 717 ms, which breaks check 12. The second relay's loss leaves the rest 96% full. The one spare that the viewer asked sent it on, and seated it only 850 ms later. It had been changing its spares since the first loss.
- In the spoiled trial the simulated viewers ran up to 1.6 s late on a shared machine, and eight checks failed. Two of the other three ran at an earlier commit.
- Of six earlier seeds of `dense-gigabit`, 7205 broke `recovery.key_sent`. A far joiner's request reached the relay 20 ms after the joiner had taken a refusal for its answer, and it was sent a key for a seat that it never took up.

On seed 7301, `lecture`, `full-gigabit` and `rough-day` hold all checks with no freeze, as on 0.7.0. Their frame rates and delays are the same, and the worst gap of `lecture` is 103 ms against 95.

At 6ba4ca33, seeds 9500 to 9504 held in 14 runs of 15, with no freeze and at least 29.6 frames a second. On seed 9500 of `dense-gigabit` one far joiner waited 3,348 ms, where 3,042 are allowed.
The delay's p99 was at most 658 ms there, 583 in `ten-at-once` and 539 in `dense-lecture`, and `picture_share` 0.22, 0.23 and 0.69. In the last, at most 0.07% had a raw gap over 250 ms.
At 09a00691, from seed 9400, twelve runs held, and three of `dense-lecture` were stopped unfinished.

### The fifth promise

`bench/seats/fifth_promise.py 7301` fills relays of 200 or 400 Mbit/s. Every lecture turns its pages at once, and then shows film. Nobody froze in any case, and the lowest frame rate was 29.8.

| with | seated | delay p99, ms | broken checks |
|---|---|---|---|
| nothing more; four threads | 280; 280 | 571; 574 | none |
| 30% on WebSockets | 280 | 732 | none |
| half of the links turning to a loss of 8% and back | 280 | 581 | none |
| a takeover in every lecture at once | 280 | 575 | none |
| a takeover in a lone lecture, and a fifth more students than were booked | 339 | 564 | none |
| a full hub lost, in a tree of 68 relays | 1,811 | 560 | none |
| a relay of three lost, as pages turn; in the film | 280; 280 | 582; 573 | none; **4, for 59 viewers** |

## What each change gains by itself

These are in `sim`, on two seeds unless said. *Worst* turns five pages, shows film, and then turns pages within the film, with join keys of 480 kB. Each relay has a third or a quarter of a gigabit.

| change | case | without | with |
|---|---|---|---|
| charge the sound, and 80 bytes of headers for 60 | `dense-gigabit` | 28.2 frames a second, one freeze | 29.7, none |
| a lossy seat weighs 1.5, not 1.2 | worst, all far | 720 seats a gigabit, 20 frames a second, check 8 fails | 584 seats, 29.2 |
| keys take only idle room, with no limit on their line | 80 join 130 in 2 s of film | delay p99 931 and 1,031 ms; 0 and 2 late joins | 678 and 687 ms; 28 and 27 late joins |
| and a newcomer is turned away from a line of over 1 s | the same | | 641 and 658 ms; 0 and 1; 22 more are told to try again |
| that limit alone, with keys taking turns | the same | | 660 and 667 ms; no late join |
| and one who asks again needs a line a quarter as long | that, and 230 who join in 1 s | a late join in 2 of 5 runs | none in 8 |
| a relay that fills with a dead one's viewers hands some on | 750 on five relays, one dies in a film | the last is a member after over 16 s | 8.2 to 9.0 s |
| lending | ten lectures with cameras | `picture_share` 0.67 | 0.79 |
| and `carried` in each receipt, not in each report | the same | 0.79 | 0.83 |
| and full quality while 60% of the window is free, not 80% | the same | 0.83 | 0.86 |
| lending | ten lectures of worst | 0.20 | 0.22, with one freeze of 210 ms |
| viewers wait for a full link before they ask a spare | worst, 375 on five relays, no fault | 1,370 seats taken | 440 at 150 ms more, and 560 at 90 |
| a lone lecture borrows the reserve | `dense-lecture`'s stream on two relays; on three | `picture_share` 0.68; 0.68 | 0.78; 0.74 |
| a receipt leaves before the frame's copies | five lectures that fill, one seed | a full class is lent 10% less than an empty one | 2% less. With the joins, `picture_share` is 0.532 against 0.553. [It is now cured](#the-misses-traced). |
| a lost watcher yields to no other lecture's guess | 20 lectures lose a relay of three, four seeds | 6 gaps over 500 ms, of up to 5.5 s, and a refusal | none over 165 ms |
| a spare makes an old page wait | worst, 600 pages that know no patience, one seed | 4,600 seats taken | 607 |
| a join that TCP overtakes dials WebTransport again | 4,800 far joiners of a lone relay | 5 freezes, one late; the slowest 3.7 s | none, none; 3.0 s |
| and a lone relay's first handshake is raced after 400 ms | the same | one late in `dense-gigabit` | none; 2.8 s |
| racing it after 100 ms, alone (not kept: it doubles a rush's handshakes) | the same | | none; 2.6 s |
| weak links always go first | worst; a storm; ten lectures | | no difference |

So the limit on the line does most of what was expected of keys that yield. Yielding is kept, since a watcher's key cannot be turned away. The head start is kept only because an earlier prototype, whose frames filled the window more often, fell to 25 frames a second without it.

On 120 seeds of the search with dense terms and roomy links, 12 failed, against 13 with a cap of 3.2 and the same delay. None broke `join.window`.

**A relay that dies in a long film still breaks check 4's time.** The frames then leave a fifth of the links, so the keys need about 6 s at the least, and take 8. The picture goes on meanwhile. [Smaller keys](dense-keys.md#a-lost-relay-in-a-film) shorten it.

## A thread

Seats are counted for a stream at its whole rate, so a page turn is in the count already: it is one window, and has the window's time. The question was only whether the gauge finds what a full thread carries.
These are runs of `bench/relay/relay_cost.py --dense dense-gigabit`, with viewers in modelled time, on a machine whose load was 40 to 80.

| who asks, and when | seated | freezes | worst gap, ms |
|---|---|---|---|
| 2,400 in 15 s; pages from 20 s, then film | 1,734 at 20 s, and 2,303 at 45 s | 0 | 236 |
| 4,000; a still screen for 45 s, then pages and film | 2,444, and 86% busy in the film | 0 | 165 |
| 4,000; a still screen for 70 s | 2,254 | **31** | 299 |

In the last, the relay left frames out for some seconds as the film began, and check 8 failed. Tests ran on its core at the time, and we did not measure how long it waited for that. But a still screen does flatter the gauge: a viewer then cost 200 µs a second and a byte 0.85 ns, where it assumes 400 and 1.
Sound now adds about 75 µs and not 150. Counting it so would raise a thread's first seats from 1,500 to 1,700, and was taken back: in `sim`, a fleet that had been slow everywhere then came back later on five seeds of six.

## Wrong guesses, and what failed

- **Turning a newcomer away as `unavailable`,** so that it would not ask again at once. A viewer never takes that for its answer, and 128 of 230 joined late.
- **A loan was expected to reach the cap.** It cannot pass the free part of one window for each answer, which is about 2.5 Mbit/s at best. A lease of a rate could, but an idle lecture that wakes needs its whole guarantee at once.
- **A class that fills was thought to lose its loan in the link's queue,** which no relay can avoid. But the receipt only waited behind the copies of the very frame that it answered.
- **Far joiners were thought to be late by bad luck alone.** On three relays none was: the race of a slow handshake needed a second relay.
- **`trial` showed no loans at first.** It had always passed over a named lecture's `first_frame`, so all showed film at once.
- **80 relays of 20 Mbit/s** failed badly. A relay's children may have its link for 60 ms at once, which there is three windows. At 1 Gbit/s it is 170. 68 relays of 50 Mbit/s failed too, once joiners came in a film: one join key is then 77 ms of a whole link, and a hub sends it to every child. We did not trace all of that.

## The misses, traced

| miss | cause | cure |
|---|---|---|
| `dense-lecture`: a gap of 710 ms (7304, 8103) | In a full fleet the search for spares uses up a viewer's turns to dial. Its one spare sent it on, and it waited 1.5 s for a turn. | A viewer whose relay is lost follows an offer at once. |
| the same: 1.3 s (8107) | The stalled viewer woke as its relay died. A spare's answer had waited for it, which looked like a queue on its own link. | In a crowd, such an answer is not timed. With 210 such viewers, three seeds of four had the gap before, and none after. One still had a gap of 504 ms. |
| `dense-gigabit` 7205 | TCP held a refusal up until the viewer had asked again. It gave up, and the relay seated it. | It takes that seat. Passing over such refusals was simpler, but a far viewer of `freed_seat` then showed 19.9 frames a second. |
| a beacon of 258 bytes to the standby, with those 210 | It listed eight releases. | They are left out if they do not fit. |

With those 210 stalled, about 30 are also sent a key for membership after their picture is back, which breaks `recovery.key_sent`. That is open, and was not traced.

These are seeds 9101 to 9105, which were not used before. Each figure is the worst of the five, and **all checks hold in all fifteen runs.**

| scenario | seated | lowest frames a second | freezes | worst gap, ms | delay p99, ms | `picture_share` |
|---|---|---|---|---|---|---|
| `dense-gigabit` | 795 | 29.7 | 0 | 95 | 657 | 0.22 |
| `ten-at-once` | all 770 | 29.8 | 0 | 112 | 577 | 0.23 |
| `dense-lecture` | all 3,000 | 29.9 | 1 | 257, for one viewer | 537 | 0.69 |

**A lone lecture no longer borrows the reserve.** The promises let no newcomer take a loan back, so lending those seats meant refusing students beside an idle link. It cost `dense-lecture` 0.70 to 0.69 of `picture_share`, and on two relays it will cost 0.78 to 0.68.
`lent_reserve`, its exception for students who could reach no other relay, and the guess at the reserve went with it. The other guesses at owed seats stay, for the reasons above.

**A full class is lent as much as an empty one.** Its receipts queue behind up to 20 ms of frames. A receipt now speaks of a moment a little later, and the encoder waits for that moment. These are five lectures, on three seeds.

| ahead by, ms | an empty class's bytes against a full one's | `picture_share` when full |
|---|---|---|
| 0 | 1.01 to 1.02 | 0.53 |
| **10** | 0.99 to 1.00 | 0.53 |
| 14 | 0.98 to 1.00 | 0.49 |
| 22 | 0.99 to 1.01 | 0.44 |

The longer waits miss the next capture. The rest of the old difference in `picture_share` was the joins' keys, which may take a loan back.

## 1,000 seats

`least_mbps` may now be as low as 0.6. A floor of 0.7 is not enough: it has 1,025 seats, but the lossy viewers leave room for about 930 students.
In `sim`, with `dense_class.py`'s class of 1,000 and keys of 330 kB, three fresh seeds seated all and held all checks, with no freeze, 29.6 frames a second, a delay p99 of 638 ms and a `picture_share` of 0.18.

So the relay does not stand in the way. The window does: it is 31 kB, and the two shades of a dense page take 30 to 55. These are `floor.py --seed 41`, and we looked at the pictures.

| | at 0.85 | at 0.6 | what a student sees at 0.6 |
|---|---|---|---|
| a dense page: words at 0.3 s; 45 dB after | 100%; 1.5 s | 100%; 2.3 s | Its letters are jagged but clear, and are smoothed from the top. |
| beside a camera | 99.8%; 1.9 s | 60%; 3.0 s | At 0.3 s the lower part is still blank paper, and one line is cut through. |
| a scroll's words; beside a camera | 91%; 86% | 87%; 79% | Letters are a little rougher. |
| a film that fills the screen | 41.5 dB | 40.1 dB | |

So the default stays 0.85. No live class has been tried below it.

## Next

1. Letters repeat, and only copying them would make a page, and so its key, much smaller.
2. Fit the gauge's costs again, together with the simulated processor's, so that a still screen does not flatter it.
