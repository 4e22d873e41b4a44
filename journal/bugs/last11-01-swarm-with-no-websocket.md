# A swarm with no WebSocket does not come back after an outage

**Found by** [the last independent check](../last-independent-check.md#the-new-bug), which has the runs.

**How it shows.** No relay has a certificate, and the swarm is on another host. After its relays were down for 4 s, none of 15 viewers had a picture in the 46 s that were left. With a certificate all were back in 1 s.

**Cause,** by reading only. With no WebSocket, `Dialer::may_use_webtransport` keeps to no budget, and the swarm's model of Chromium delays each dial after a failed one, by up to 60 s.
The swarm has taken that path since [our fix of its last such fault](swarm-without-websocket.md), which so exchanged one lock-out for another.

**Not fixed.** It was found after the cores were final, and no cure was tried. Pacing those dials by the browser's throttle is the one to try.

**Test.** `test_a_swarm_with_no_websocket_comes_back_after_an_outage` in `operations.names` is expected to fail. It showed the bug in 3 of 3 runs. Our first form, with one outage of 6 s, did not.

**Fixed** later, in two parts. With no WebSocket the dials back off as the throttle does, and new pins end that wait. The swarm also asks for pins as soon as its relay is silent, as the page does. The first part alone did not cure it.
