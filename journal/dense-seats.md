# 750 seats on a gigabit

## The problem

A seat reserved 1.25 times the cap, and the lowest cap was 3.2 Mbit/s, so a gigabit seated 250. [A real lecture sends about 0.5](../docs/capacity.md#bytes-for-a-viewer), and so a full link stood idle for seven eighths of the time.
Lowering the cap does not help: at 1.0 the encoder drops captures, and viewers freeze. Seats cannot follow the mean either, since all lectures may turn their pages at once.

**The limit.** The synthetic film needs 0.45 Mbit/s at its coarsest. With mixed links, a seat really takes about 1.15 times its frames and 0.1 Mbit/s, so a gigabit could seat about 1,550. The real limit is the picture that a student will accept, which `sim` cannot tell.

## The design

[The cores' notes](../src/core/README.md#dense-lectures) state it. These were the choices.

| question | choice | why |
|---|---|---|
| Who decides a frame's size? | The core gives the source its room, and the source picks the quality. | Only a codec knows what a byte buys. A source that states no `least_mbps` is never given a guarantee, so no real lecture has one yet. |
| By which clock is the window kept? | That of the captures. | A frame is due a fixed time after its capture. A new leader then needs nothing from the old one: it takes the window as spent at the newest capture that it knows. No field of the frame's header was needed. |
| What does `max_kbps` say in a dense lecture? | Still the cap. The guarantee is a tagged field. | An older relay is safe with no negotiation. Beside a new one on the same dense stream, a real relay of 0.7.0 offered 249 seats against 859. It names no frame as carried, so nothing is lent. |
| What may be lent? | Only the booked seats of dense lectures that are idle. | Seats that nobody has booked count as busy. So a join never takes a loan back, and none need be refused for that. Lectures that are not dense lend nothing, and are as they were. |
| How many seats are spare? | 5%, where a cap leaves 15%. | Here the picture pays for them. With 15%, most dense classes would get a tenth less. |
| Who pays for lossy viewers? | Newcomers at once. Watchers only once over a quarter of the audience is lossy. | Losses waver, and one who was watching must find its seat. |

**One budget.** The host resized a part for each lecture every 250 ms, and each thread had a bucket of its own. A thread could not use another's idle part, so a loan that was good on paper would have overfilled it.
Now the ledger gives the parts, and the link is one atomic time that all threads advance, in steps of 100 us. The host's sharing round and the workers' buckets are gone. `EgressPace` stays, since it is the congestion control that encoders need too.
The guesses at owed seats are still there.

## Results

These are in `sim`, on seeds 6811 to 6815, which were not used before. Each figure is the worst of the five.

| scenario | seated | lowest frames a second | freezes | delay p99, ms | `picture_share` | runs in which all checks hold |
|---|---|---|---|---|---|---|
| `dense-gigabit` | 798 | 29.6 | 0 | 662 | 0.22 | 4 |
| `ten-at-once` | all 770 | 29.8 | 1, in one run | 582 | 0.23 | 5 |
| `dense-lecture` | all 3,000 | 29.9 | 0 | 541 | 0.68 | 4 |

In `dense-lecture`, one viewer of one run had a raw gap over 250 ms, and the last was a member again 5.6 s after its relay's loss. **Three runs miss, by one viewer each:**

- A far joiner lost its handshakes, and fetched its key by TCP, in 4.3 s. The same viewer is late on 0.7.0 with a still screen and ten times the link.
- Another froze for 391 ms as it caught up by TCP, while the screen was still.
- A viewer woke from a stall of 2 s just as its relay was killed, so it never had its release, and was sent a key. That is the known needless key.

In `trial`, only 60 viewers have been tried, on one lecture and on five. All checks held, and the five borrowed from each other.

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
| weak links always go first | worst; a storm; ten lectures | | no difference |

So the limit on the line does most of what was expected of keys that yield. Yielding is kept, since a watcher's key cannot be turned away. The head start is kept only because an earlier prototype, whose frames filled the window more often, fell to 25 frames a second without it.

Worst also held, on one seed each, with 30% on WebSockets, with four threads, with links that turn lossy after seating, beside a lecture that is not dense, through two takeovers and two pauses, and with 2,600 viewers in a tree of 70 relays that lost a hub.
On 120 seeds of the search with dense terms and roomy links, 12 failed, against 13 with a cap of 3.2 and the same delay. None broke `join.window`.

**A relay that dies in a long film still breaks check 4's time.** The frames then leave a fifth of the links, so the keys need about 6 s at the least, and take 8 or 9. The picture goes on meanwhile. Only a smaller key can cure it.

## Wrong guesses, and what failed

- **Turning a newcomer away as `unavailable`,** so that it would not ask again at once. A viewer never takes that for its answer, and 128 of 230 joined late.
- **A loan was expected to reach the cap.** It cannot pass the free part of one window for each answer, which is about 2.5 Mbit/s at best. A lease of a rate could, but an idle lecture that wakes needs its whole guarantee at once.
- **A class that fills does lose a little.** Where that round trip is the limit, a full class was sent 8% fewer bytes than an empty one. The likely cause is that receipts wait in the relay's own queue. Where the link is the limit, they differ by under 2%.
- **Lending the seats that are kept for a lost relay** was left out. It cannot be done without holding each relay to an even part of the class, or the fullest would take the loan back as it fills. A lone lecture therefore lives on its guarantee.
- **`trial` showed no loans at first.** It had always passed over a named lecture's `first_frame`, so all showed film at once.
- **80 relays of 20 Mbit/s** failed badly. A relay's children may have its link for 60 ms at once, which there is three windows. At 1 Gbit/s it is 170.

## 1,000 seats

With the least rate lowered to 0.6, a class of 1,000 for each gigabit is given about 0.6 Mbit/s. On a third of `dense-gigabit`, four seeds seated 1,074 to 1,083 for each gigabit. All checks held, with no freeze, 29.7 frames a second, a delay p99 of 658 ms and a `picture_share` of 0.157.
So the relay does not stand in the way. The picture does: the window is then 32 kB, and a dense page takes about 150 kB.

## Next

1. The AV1 source must keep to `FrameRoom`, and state its `least_mbps`.
2. Then agents must offer that figure to control, and relays whether their link is stated. Only the lab passes `LeastRates` today, and a config file passes none. The operator's least rate, and the words of `init`, `doctor`, a booking's answer and the fleet page, belong with that.
3. A shared key is outside the window, and fills a dense link for over a second. So a change of size must not need one.
4. Replace the guesses at owed seats, and lend the reserve.
