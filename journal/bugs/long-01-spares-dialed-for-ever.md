# long/01: viewers dialed for a second spare for ever

**Found by** an independent test of long runs.

**How it showed.** After one relay's restart in a nearly full fleet, 145 viewers made 18.6 handshakes a second, without end.

**Cause.** Only the empty relay said that it was ready. A viewer hung up on each other one, remembered nothing, and dialed it again.

**Fix.** A viewer that has one ready spare, and has sought a second for 6 s, keeps one that is not ready as its second, which tells it when that changes. It tries each other relay once, and forgets their answers when its spares change.

**What failed.** A new connection passes for ready until its first answer, and so pushed the kept one out at each try. And a relay with no seats at all was kept, until only offered ones were.
Keeping one from the first refusal on broke `far_viewer_is_left_on_tcp`, where relays restart every second: gaps on 24 of 61 seeds, against 19. So a passing trouble is handled as before.

**Test.** `UnevenFleet.IsNotDialedForEver`: 7 dials a minute before, and none now.

**Cost.** The fullest relays hold those idle connections. A viewer does not learn that a relay which it has left has become ready.
