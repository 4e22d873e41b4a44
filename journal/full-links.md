# Sound on a full link, and throttled UDP

## A hall behind one link

**Problem.** 100 students behind 100 Mbit/s lost 17 s of speech in each minute. One student alone on 1 Mbit/s lost 0.02 s.

**Wrong guess.** We took it for the picture's fault: relays push 1.7 Mbit/s for each student into that link, so the picture should give way. Two designs of that were built, and both are poor.
A list of each student's holes showed two other causes.

1. New sound leaves for all of a relay's seats in one burst, in the same order. In a full queue the same students lost every copy, for seconds, and their neighbours none.
2. The player made many holes itself. It waited or skipped whenever the picture's delay moved by 50 ms, which on a full link is all the time.

These are `sim` with 30 students who share 30 Mbit/s and join within 4 s, on the lecture's stream, for one seed.

| | sound lost a minute, ms | picture's age p99, s | slowest join, s |
|---|---|---|---|
| before | 6,471 | 5.8 | 5.0 |
| A: the last copies of a packet allow for the queue | 4,001 | 6.0 | 5.5 |
| A, and [no pushing once a deep queue has overflowed](full-links-no-pushing.patch) | 1,644 | 13.8 | 4.2 |
| A, and [a remembered speed that falls when sound is late](full-links-give-way.patch) | 782 | 14.5 | 19.4 |
| A; B: sound at each seat's own moments from 15% loss; the picture's strain followed by stretching | 429 | 5.9 | 5.2 |
| that, and the remembered speed | 408 | 8.1 | 7.0 |
| A, B, and C: any change up to 200 ms followed by stretching | 171 | 5.9 | 5.2 |

With 100 students the last row lost 288 ms, mostly before the loss had been measured. So B now also begins at a queue of 40 ms:

| Mbit/s for 100 students, seed 8701 | 100 | 150 | 200 | 300 |
|---|---|---|---|---|
| sound lost a minute, B from 15% loss alone, ms | 288 | 311 | 202 | 25 |
| and from a queue of 40 ms | 1 | 8 | 11 | 6 |

**Decision.** A, B and C. The picture is as before: 7 frames a second in the thinnest hall. The price is that sound can be up to 150 ms before its picture or 250 ms after it while it stretches, at 10 ms a second.
The rate controller still does not remember a link's speed. The stream's spine and keys barely fit such a link, so only a lighter stream can help the picture.

## Throttled UDP

**Problem.** Behind a policer of UDP alone, the player stayed on WebTransport with 3 to 11 pictures a second, while TCP was free.

**First design.** After 4.5 s of few frames, heavy loss and no queue, move the seat to WebSocket, and go back if that is no better. It cured the policer, and ruined the hall above: 5.2 s of sound lost a minute, and 2.7 frames a second.
A student who joins behind a queue that is always full cannot see it.

**Decision.** The WebSocket must first carry 25 large pings in a row with no resend, while the seat stays where it is. The hall's figures above are with this.
At 0.5 and 1 Mbit/s, every viewer in `sim` has over 28 frames a second from second 20, and so has Chromium at 0.5.
A throttle with a queue is not tried, since every full link would then open WebSockets.
