# K30: a viewer whose links all went silent dialed nothing for 1.4 s

**Found by** the browser tests, which blocked UDP in mid-lecture, and by the fault search, in 20 of 2,000 seeds.

**Cause.** The viewer took a silence of its feeder and both spares for a break of its own link, and waited. Blocked UDP and relays that restart or fail together look the same.

**Fix.** After 200 ms of silence it dials its feeder by WebSocket, and again 100, 300 and 700 ms later. If no link is heard, the second and fourth of those also dial another relay.
If a spare answers and has no seat, the second also tries WebTransport, which saves a round trip. Over 24 seeds of a relay's restart beside a full spare, gaps over 500 ms were 13 before, 19 without that dial and 9 with it, so its gain is not certain.

**Cost.** A viewer's own outage of 1.3 s costs six dials, which go nowhere. The old connection is back before any of them opens, and they are then closed.
Chromium delays a WebSocket by twice as long for each that has failed, so a viewer makes six such tries in four minutes at most. After that it waits 1.4 s, as before.

**What failed.** Dialing so soon from a seat on WebSocket sent a class behind a full link 7% more bytes, since all of TCP's connections pause there. Such a viewer still waits until a spare is heard.
More requests at once also showed three older faults, which are mended. A second request at one relay took the seat from a better connection. A link that had long been asking passed for steadily better than the feeder.
And a feeder that had long been dead stayed the feeder, which kept the viewer's real seat on TCP. Withdrawing the second request was tried first, and could leave the viewer with no seat at all.
At a crowd's return, a repeat of the request can reach a spare before the viewer hears its feeder, and takes a second seat for a round trip. It did so before too. Holding back the repeats once the feeder is heard changed nothing, since they are already on their way.

**What is left.** A new WebSocket and its request take four round trips. From 125 ms away that is the whole 500 ms, so a far viewer can still miss check 5 when all its relays restart (`long-gap`).

**Tests.** `Carriers.ChangeWithin500MillisecondsWhenUdpStopsAtEveryRelay`, `Spare.ThatAreBothLostWithTheFeederAreFollowedByAFourth` and `OwnOutage.Of1300MillisecondsCostsACrowdNoHandshakeAndNoKey`, which replaces a test that allowed no dial.
