# K30: a viewer whose links all went silent dialed nothing for 1.4 s

**Found by** the browser tests, which blocked UDP in mid-lecture, and by the fault search, in 20 of 2,000 seeds.

**Cause.** The viewer took a silence of its feeder and both spares for a break of its own link, and waited. Blocked UDP and relays that restart or fail together look the same.

**Fix.** After 200 ms of silence it dials its feeder by WebSocket, and again 100, 300 and 700 ms later. If no link is heard, the second and fourth of those also dial another relay.
If a spare answers and has no seat, the second also tries WebTransport, which saves a round trip. Over 24 seeds of a relay's restart beside a full spare, gaps over 500 ms were 13 before, 19 without that dial and 9 with it, so its gain is not certain.

**Cost.** A viewer's own outage of 1.3 s costs six dials, which go nowhere. The old connection is back before any of them opens, and they are then closed.
Chromium delays a WebSocket by twice as long for each that has failed, so such tries are [rationed](view5-04-blocked-udp-after-two-outages.md).

**What failed.** Dialing so soon from a seat on WebSocket sent a class behind a full link 7% more bytes, since all of TCP's connections pause there. Such a viewer still waits until a spare is heard.
More requests at once also showed three older faults, which are mended. A second request at one relay took the seat from a better connection. A link that had long been asking passed for steadily better than the feeder.
And a feeder that had long been dead stayed the feeder, which kept the viewer's real seat on TCP. Withdrawing the second request was tried first, and could leave the viewer with no seat at all.
At a crowd's return, a repeat of the request can reach a spare before the viewer hears its feeder, and takes a second seat for a round trip. It did so before too. Holding back the repeats once the feeder is heard changed nothing, since they are already on their way.

**A dial outlived the outage.** Two readers saw that the crowd's test resent no SYN, as TCP does after 1 s. With that added, 30 viewers made 60 connections as their link came back. A blind dial is now given up after 950 ms, unless another relay has been heard meanwhile. Without that exception, a far watcher lost its seat when every server restarted.

**Far viewers.** A new WebSocket and its request take four round trips, which from 125 ms away is the whole 500 ms. So a viewer over 90 ms away also dials WebTransport at once. Three relays were killed for 50 to 360 ms under 60 far and 30 nearer viewers, in five runs:

| WebTransport | gaps over 500 ms | a far viewer's median gap, at a kill of 120 ms |
|---|---|---|
| not dialed | 218 | 621 ms |
| at the first try, chosen | 95 | 461 ms |
| at the second, which is too late from 130 ms away | 105 | 476 ms |

The request there also waited for those to the dead spares, which it no longer does. A new link could also close the old one to the counter before the relay had heard that its seat was given up, which cost a key (`played.helper_is_cut_off_in_a_handover`). It costs a far viewer one handshake for each break of its own link of over 200 ms. Chromium's ration of three unfinished ones still holds.

**What is left** (`silent-links`). A far viewer that loses a packet of that handshake still misses check 5.

**Tests.** `Carriers.ChangeWithin500MillisecondsWhenUdpStopsAtEveryRelay`, `Spare.ThatAreBothLostWithTheFeederAreFollowedByAFourth` and `OwnOutage.Of1300MillisecondsCostsACrowdNoHandshakeAndNoKey`, which replaces a test that allowed no dial. Also `OwnOutageOf.CostsNoHandshake` and `played.far_viewers_lose_all_relays`.
