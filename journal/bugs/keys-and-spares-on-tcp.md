# A key or a spare's copy held frames up on TCP

**Found by** the fault search (`recovery.gap`), and `AnOverloadedLink.IsNotFloodedByNewSeatsOnTcp`.

**A key for membership.** A far viewer came back to a restarted relay over WebSocket, and was sent that key at once. It filled the young connection's window, and the next spine frame came 0.5 s late.
The key now waits for ten round trips of a new WebSocket. That cured 2 of the 4 seeds that we replayed with only such a gap, and membership comes that much later. The test is `Key.ForMembershipWaitsForAYoungWebSocketsWindowToOpen`.

**A spare's copy.** Twenty viewers on TCP behind a full link were sent 2.03 times a loss-free stream, and about one seed in ten was over the test's 2.15. A fifth of that was copies from spares, in their seats' first 0.3 s.
A spare on TCP now sends at half its pace if the link cannot carry two copies of the stream at its cap. The rest is `crowded-building`.

| tried | bytes, over a loss-free stream's | lowest frame rate |
|---|---|---|
| nothing | 2.02 | 13.1 |
| no key from a spare into a queue | 2.03 | 13.2 |
| no piece from a spare before its first answer | 2.04 | 12.8 |
| no spare while the feeder is heard | 2.00 | 13.4 |
| a spare stops at a queue of 50 ms, not 120 | 1.97 | 13.6 |
| a second seat starts at half the viewer's rate | 1.87 | 14.9 |
| half the pace for any spare | 1.91 | 15.1 |
| half the pace if the feeder is heard | 2.01 | 13.7 |
| **half the pace if the link cannot carry two copies** | 1.90 | 15.0 |

Each row is the mean of 15 or 25 seeds. With half the rate, each seat passed that on to the next, and a far viewer of seed 52001100 was stuck for 17 s.
With half the pace for any spare, a covered viewer of `far_viewer_is_left_on_tcp` had a gap of 556 ms.
