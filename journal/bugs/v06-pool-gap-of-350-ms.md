# Once, a pool's class had a gap of 350 ms

**Found by** `operations.pool`, once, in the sanitized build, with no other test running. It allows 250 ms more than the worst gap before its faults, which was 50 ms. The promise of 500 ms held. The run's records were not kept, so we do not know at which of the three faults the gap came.

**Open.** We could not repeat it, and have no cause. The test's limit stands.

| guess | trial | worst gap |
|---|---|---|
| It is common enough to repeat. | The same test, sanitized, about 55 times, on 4 cores and on 32. | 120 ms. One run on saturated cores, with round trips of 100 ms on loopback, had 287 ms. |
| A new standby is called ready before its relays count as witnesses, which takes 300 ms. | The leader stopped within milliseconds of `ready`, 8 times. | 99 ms |
| One takeover in some hundreds is slow. | Over 400 takeovers at random moments, while students joined. | 105 ms |
| The leader dies in the middle of a key frame. | We tried to aim at the next key, but keys came 2.0 to 3.5 s apart. Only some six takeovers fell within 50 ms of one. | 74 ms |
| A server syncs a file on its event loop. | Each sync and rename held up for 300 ms. | 51 ms |
| The records are mapped files, and a write to one waits for the disk. | A program that wrote in the same way for 25 minutes, beside builds, and while 3 GB were written and deleted. | No write took 50 ms. |

What is left is a rarer race, or a stall of the machine. The test now judges its second lecture even if the first has failed, since a gap in both points to the machine.
