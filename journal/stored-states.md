# The count of timers and flags

**Problem.** Each round of the fault search added rules. The aim was to bring the stored instants and flags of five parts of the core from 116 and 73 to 80 and 45, by fewer states and not by renaming. **That aim is missed by far.**

The count is of the fields of type `Instant` and `bool` in the types of each part, so it includes those of results and reports.

| part | timers at 50142dd | at 5eb8daf | flags at 50142dd | at 5eb8daf |
|---|---|---|---|---|
| `viewer` | 43 | 44 | 19 | 19 |
| `relay` | 38 | 40 | 26 | 23 |
| `fleet` | 19 | 18 | 10 | 10 |
| `encoder` | 17 | 16 | 14 | 13 |
| `repair` | 21 | 17 | 9 | 9 |
| all | 138 | 135 | 78 | 74 |

[The gauge of a relay's link](slow-relay-link.md) added two timers.

## What went

Five states of the servers were implied by others: a second flag for a drain, whether a seat's last notice had a handover, a standby's deadline, the age of a child's requests, and whether a relay had begun to shed.

## What stayed

We took twelve more out, one at a time, and ran the tests of the cores and of servers' faults.

| rule taken out | result |
|---|---|
| after a long pause, seats must be heard afresh | `SeatsOfRelays` fails |
| a relay that attaches reports as soon as it may | `DrainingHub` fails |
| the recent audience ignores a tree that is changing | `TheRecentAudience` fails |
| a standby's wait stands still while it has no witness | `Leadership` fails |
| a parent that has just restarted hands its old children over | `LoneEncoder` fails |
| a relay that gets beacons and no frames is cut off | No test failed. It has one now. |
| the tolerance of a tenth before shedding | No test failed. The tolerance stays, and its flag went. |
| the fleet's sums are kept for 500 ms after a takeover; news is repeated to a viewer; no key goes to a viewer that may be leaving; a referral is remembered for 400 ms; the census distrusts what a relay reads as it wakes | No test failed. |

With the first four of that last row and the rule on beacons all out, 45 of 500 random mixes failed, against 48. Needless keys rose from 17 to 21, and one viewer lost its seat. So few seeds cannot see a fault that comes once in a thousand,
and small fleets never fill a tree. Those five rules hold six timers. They stay for now, and are the next to go if a search of tens of thousands shows no need of them.

## Why the rest does not go

Even without them the count would be 129. Most of the rest are leases, origins of clocks and the times at which something is next due, of which each session has several at either end.
The 55 that are over the aim would need a design with fewer kinds of session and of waiting, and no such design was tried. Turning instants into counters or flags into enums would lower the count and remove nothing.
