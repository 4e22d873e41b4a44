# K33: a lone encoder that restarts within the playout delay leaves a gap of over 500 ms

**Found by** the second checker's scenarios, and the fault search.

**How it shows.** Viewers still show frames when the kill ends, so no block touches their gap, and check 5 allows 500 ms. `crash-ward` has 43 such gaps and `shaky-podium` 111.

**Why 0.3.0 passed.** It replayed in the same way, and was no quicker. It had no frames in hand, so its viewers froze while the kill lasted, and check 6 applied.

| worst gap that a student sees, in `sim` | 0.3.0 | now |
|---|---|---|
| `slow-replay`, whose only fault is a kill of 358 ms | 678 ms, and all checks hold | 639 ms, and check 5 fails |

**Where the time goes.** In `slow-replay` the relays are back after 17 ms. The key of 720 kB takes 140 ms to fetch and decode, each of 24 spine frames 14 ms, and the first new frame 47 ms.
So 500 ms allow a key of about 8 s ago, and a class in which nobody joins has none.

**What was fixed.** An encoder that reached few relays [waited 1.6 s more](k29-needless-leaders.md).

**Open: `lone-restart`.** A process with no state needs a picture to predict from, and check 2 demands that it has verified that picture's chain, which is as long as the newest key is old.
A frame with no reference is a key, which check 5 forbids here and check 9 delays by 2 s. So the chain must be kept short, and none of these ways was built:

| way | why not |
|---|---|
| a join key every few seconds, unasked | It breaks `key_free_s`. |
| the same, but kept from joiners | Check 9 allows it, and it would work. It costs every lone encoder a lossless key each few seconds for the whole lecture, and needs a new kind of frame in the relays' caches and in the records. |
| the newest picture in a file | A restart may lose the disk, as it does in `slow-replay`. |
| viewers that freeze at once, as in 0.3.0 | It passes by making the gap longer. |

The packaged unit restarts after 1 s, which is longer than the default playout delay, so check 6 applies to a crash. A standby has none of this cost.

**Test.** `LoneEncoder.SendsJoinersNoOldKeyWhileANewOneIsOnItsWay`, marked `lone-restart`.

Checkpoints have since been built, and close this: see [their entry](../checkpoints.md).
