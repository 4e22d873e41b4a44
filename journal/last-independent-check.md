# The last independent check of 0.5.0

Every run was at 19cadce1, on the unchanged programs as separate processes, by a model that wrote none of the code. Later commits change only tests and documents.

**No run gave a wrong picture, a frame with an unconfirmed reference, or a lost caption. One bug is new:** [a swarm with no WebSocket](#the-new-bug) does not come back after its relays were away.
Of the twelve scenarios, eight hold every check by both checkers, and four do not.

## Under load and faults

### Method

Each server had a network namespace of its own, in a fleet made by `holdfast init`, with TLS, tickets, two encoders and voters. A run had four cores, and lasted 150 to 190 s.
Faults were SIGKILL, SIGSTOP, SIGTERM and nftables, drawn from a seed, up to three at a time. Two checkers from earlier independent tests were read and used. Neither shares code with the product.

- **A** reads only what its own clients sent and got: WebSocket viewers written from the protocol's document, a captioner, `status` and the metrics. It has about 40 rules, for references, checksums,
  membership, keys, gaps, joins, sound, captions and what the operator is told. It judges timing only between faults and on the return from one. A swarm adds load, and is not judged.
- **B** judges the swarm's viewers, on lossy links and mostly on WebTransport, from `holdfast dump`. It has rules for each of the twelve checks, and also judges timing during faults.
  It trusts the product's records. `holdfast check` ran beside it.

With real AV1, dav1d decoded what each of A's viewers had been given: **145,080 pictures were compared with another viewer's, and none differed or failed to decode.**

**A can fail.** The record of run 1 passes. It was then damaged in four ways: a bit of a checksum was flipped, and a second of confirmations, 0.7 s of pictures and one caption were taken out.
Each broke its own rule and no other. B was not tried in this way.

### The runs

| # | run, seed | checker | faults | cases | broken promises | known issue |
|---|---|---|---|---|---|---|
| 1 | Real AV1 at 320x180 by SRT, sound, 254 captions, 3 relays; 1101 | A | 10: kills, pauses and cuts of relays and encoders, a drain, both encoders killed | 355,329 | none | |
| 2 | The same with a standby that has no source, 262 captions; 1102 | A | 13: 4 kills, 4 pauses, 5 cuts | 352,638 | None. The 129 alarms are the rig's: `status` exits 1 and the standby is not ready, as the manual says. | |
| 3 | A full fleet: 40 seats, 40 watchers, 12 more who keep asking; 1103 | B | 9: 2 drains, a kill, 2 cuts, 2 pauses and 2 stops of encoders | 984,845 | Check 5: gaps of 598 and 852 ms, as a drain timed out. See below for the other alarms. | `long-gap` |
| 4 | A tree of 66 relays, 235 captions; 1104 | A | 11: 4 drains, 2 pauses and a cut of relays, five of them hubs; a kill, a stop and 2 cuts of encoders | 385,259 | None. The cores were 82% busy at the median, and up to 97%. | |
| 5 | Three sites, 1, 15 and 40 ms from the core, 258 captions; 1105 | A | 18: kills of servers, sites and both encoders, stops, pauses, cuts, loss | 478,977 | none | |
| 6 | 5 relays, with viewers that stall, sleep, reload and lose their link; 1106 | B | 16 kills, pauses and cuts, and 70 faults of viewers | 915,323 | Check 5: net gaps of 528 to 575 ms on WebSocket, after an outage of 1.1 s. B finds two, and `holdfast check` three. Other runs shared the cores, which were up to 96% busy. | `long-gap` |
| 7 | The tree again, 205 captions; 1107 | A | 10: 4 splits, 3 pauses, 3 kills, with a hub killed and two paused | 361,456 | Captions out of order, twice, across a split. **Its timing is void:** the cores were saturated. | `captions-across-a-split` |

In run 3 the drained relays' viewers had nowhere to go, so each drain ended after 20 s and dropped ten. The run's notes call that no fault, so B counts 30 keys as needless, and `holdfast check` fails
checks 4 and 5 for those viewers. A relay that is lost demands those keys. Three watchers were refused while their relay was dead, and check 11 holds. B's other 29 alarms are of check 12, which this run does not promise.

**Not covered:** real browsers, real AV1 at full size, a hundred or more viewers under A or B, clock steps, disk faults, moves of an encoder, and the promises about inputs, access, packages and pages.

## The twelve scenarios

`round.py` played each once, unchanged and with its first seed, in six namespaces on four cores: two for encoders, two for relays and two for viewers. No relay had a certificate.
Outside `tall-tree` the cores were at most 46% busy in any second, and no host stood still for 40 ms. **No run was void.** Checks 1 to 3, 6, 9, 10 and 12 hold wherever they had a case.

| scenario | checks that fail, by `holdfast check` | by `judge.py` | worst raw gap, ms | what fails | known issue |
|---|---|---|---|---|---|
| `clean-splits` | 4, 5 | 4, 5 | 1,088 | Four gaps of 662 to 1,089 ms and six keys, as splits heal. During one, a viewer is no member for 1.5 s, and is sent a key. | `healed-split`, `left-out`, `needless-key` |
| `one-way-splits` | 4, 5 | 4, 5 | 565 | One viewer has a gap and a key as a split heals, and is no member for 283 ms. | `healed-split` |
| `partial-splits` | none | none | 96 | | |
| `lost-site` | none | none | 287 | | |
| `dark-site` | none | none | 815 | | |
| `drowsy-leader` | none | none | 162 | | |
| `empty-voters` | 5, 7, 8 | 4, 5, 8, 11 | **25,785** | 63 viewers are refused, and 16 still are at the end. Three have gaps of 1.4 to 1.7 s and a key at the heal. By `judge.py` one is left out once. | **new**; `healed-split`, `left-out` |
| `tall-tree` | none | none | 164 | The cores were up to 92% busy, and hosts stood still three times, for up to 367 ms. It passed all the same. | |
| `rolling-drain` | none | none | 96 | | |
| `packed-hall` | none | none | 5,264 | | |
| `restless-class`, in `trial` | 5 | 5 | 861 | Two keys come 3.8 s after a stall and 2.6 s after a sleep, and `judge.py` counts one of them. A gap and a key begin 1 ms after a decoder's reset, which therefore does not excuse them. | `needless-key`; that gap is at the edge of the rule |
| `lone-encoder` | none | none | 3,420 | | |

`round.py` still cannot play `restless-class`: the swarm refuses to send a ticket in the clear for its viewers with no UDP. So it ran once in `trial`, in one namespace, as before.

## The new bug

**If no relay has a certificate, a swarm on another host has no WebSocket. After its relays have been down for a few seconds, its viewers can stay with no picture for 45 s or more, or be told "Full" while most seats are free.**

In `empty-voters`, three relays restart behind a split at 44 s, and a fourth at 47.8 s. The fifth fills up, and sends the remaining viewers on to the others, which they never reach. At 70 s those four relays had 31 viewers in 200 seats.
The runs below were made to trace this, and do not replace the one in the table.

| case | with no WebSocket | with WebSocket |
|---|---|---|
| `empty-voters` | In 3 of 3 runs, 16, 19 and 18 of 100 viewers are still refused at the end. | In one `trial` and six seeds of `sim` with `own_certificates`, only check 5 fails, with gaps of up to 1.7 s (`silent-links`, `healed-split`). |
| Three relays are down for 4 s, twice. | In 2 of 2 runs, none of 15 viewers has a picture in the 46 s after the first return. | All are back within 1.0 s. |
| The viewers are cut from all relays, with no restart. | After 12 s they are back in 0.7 s. After 36 s, none is back in the 20 s that were left. | After 8, 12 and 20 s, they are back within 2.3 s. |

One more cut of 12 s with WebSocket took 6.5 s. It is void, since the swarm itself stood still for 5.2 s, on cores that it shared with the start of run 7. That stall was not traced.

**The cause is by reading only.** With no WebSocket, `Dialer::may_use_webtransport` skips the budget of handshakes. In the swarm's model of Chromium, each failed dial doubles the delay of the next, up to 60 s, and counts for 5 minutes.
The swarm has taken that branch since the fix of [an earlier fault of the swarm](bugs/swarm-without-websocket.md), before which `empty-voters` left two viewers stuck. The page takes it only in a browser that has no WebSocket at all,
so it should touch load tests and not students. No real browser was tried, nor a page whose WebSocket is blocked. No scenario for `sim` shows it, since its viewers always have WebSocket.
