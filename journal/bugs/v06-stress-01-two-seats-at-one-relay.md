# A viewer had two seats at one relay

**Found by** an independent test of the core under stress. One earlier trial had shown it too (K90).

**How it showed.** A relay of four threads restarted under 100 viewers. Five restarts gave 17 to 20 second seats, and check 1 failed.

**Cause.** The dispatcher remembered tabs only for lectures that the host carried. A WebSocket that opened before the lecture was attached stayed on the first thread, and the tab's next connection went to another. A reserve has that order for its first viewer, and so has a lecture that leaves a host and comes back.

**Fix.** The dispatcher remembers every tab, carried or not. The trunk also knows the thread of each seated viewer, and refuses it a seat on another. Its record of passes had a like flaw: a seat that was granted twice and given back once was forgotten.

**Test.** `TwoWorkers.KeepATabTogether*`, `TwoWorkers.SeatAViewerOnceThoughItReachesBoth`, and `Workers.SeatNobodyTwiceWhoseWebSocketOpenedWhileTheRelayStartedUp` in `sim`. The simulator now places a connection before the core hears of it, and a test can give relays a time to start up.

**What failed.** The simulated order alone gave no second seat. The early WebSocket's messages must wait for the core too, as real ones do.

**Cost.** A tab of a lecture that is not carried is remembered for 30 s.
