# A relay that starts in the middle of a move takes a second stream

**Found by** an independent test of the encoders, with [the moved encoder](encoders-04-moved-encoder.md).

**How it shows.** The encoder's name is pointed at a new host, and a relay starts before any running relay has seen that. It attaches to the new encoder, which leads for it. There are two streams until a running relay's record changes, and their keys can be under 2 s apart.

**Cause.** Only a relay whose record *changes* proposes a move. To one that has just started, the new host looks like the only encoder, and that host knows no better.

**Tried, and not kept.** A starting relay asked its listed neighbours for their encoder's address and epoch. If both differed from its own, it proposed the move itself.
The address alone will not do, since one host may have another address at each site, and a move to itself holds keys back for 2.5 s.

| a lone encoder and two running relays, in simulated time | two streams for | the old host's last key to the new one's first | who accepts that key |
|---|---|---|---|
| as it is | all 10 s of the run | from 25 ms | the new relay |
| it proposes the move | 50 ms | from 25 ms | every relay, in 2 runs of 3 |
| it also leaves the new host at once | 50 ms | from 80 ms | every relay |
| the same, with the neighbour's answer 30 ms later | 50 ms | from 25 ms | the new relay |

The two streams end at once, but check 9 is still broken, and now for the whole class. The new host sends its first key as soon as it has a relay, and the relay learns its epoch only a moment before.
There is also a new risk, which we did not run. A starting relay with an *old* record looks the same, and would move the class to a host that was to be retired.

**What is left to try.** The relay would have to hear its neighbours, and the new host's epoch, before it attaches. That delays each start whose neighbours are down, as after a power cut, and does nothing for a file that lists no relays.

**Closed** by [generations](../generations.md). The test is `MovedEncoder.GivesNoSecondStreamToARelayThatStartsInTheMiddle`.
