# A sender's freeze looks like a queue

**Found by** an independent test of late inputs. It came with [their dating](../dating-late-inputs.md), in 2f581c00.

**How it showed.** A UDP sender froze, with its stamps, from 58 s to 5 s before `--record`. The copy's sound began 55 s after the switch, where 2 to 3 s are promised.

**Cause.** The stamps are then 53 s behind. `SenderClock` takes that for a queue, which would still hold what was made before the switch.

**A wrong guess.** A queue drains faster than real time, and a freeze never does. So stamps that keep pace for 10 s after a silence could count as live, at least by UDP, where no receiver holds a sender back.

A stock sender refutes that. FFmpeg with `-muxrate 400000` and `udp://…?bitrate=400000` never sends faster than real time. It was stopped while its source went on, and each picture bore its time. Each case ran once.

| sender, in seconds before the switch | it was late at the end by | the copy's first picture |
|---|---|---|
| frozen from 58 to 5 | 0 s | 57.8 s after the switch |
| at a constant rate, stopped from 27 to 15 | 12 s | 4.6 s after |
| at a constant rate, stopped from 185 to 140 | 45 s | 11.4 s before, with 153 private pictures and their sound |

In the second row the queue had not shrunk after 42 s, so the guess would have kept about 10 private seconds. It was not built. The first two senders differ in nothing that the encoder can rely on: a constant rate can freeze too. Any rule loses public seconds of one, or keeps private seconds of the other.

**The limit of 30 s was a hole** (`queue-taken-for-a-freeze`). A queue that had not shrunk for 2 minutes counted for 30 s at most, so that a sender which slept through a break would not lose as much after it. That is the third row. The limit is deleted.

On real processes, a link held a UDP sender's packets for 45 s, from 185 s before the switch on. The copy's first picture was from 9.8 s before the switch with the limit, and from 4.8 s after it without. Each ran once.

**Why no rule cures both.** Take two senders whose screens happen to show the same pictures in the same order.

1. The first freezes for T, with its stamps. Afterwards each picture leaves as it is made.
2. The second goes on, but its link stalls for T, and afterwards carries just its rate.

The encoder gets the same bytes at the same instants from both. What comes in the T after a switch is public from the first, and private from the second. So whatever it keeps of the first, it keeps of the second. To hang up does not help, since a queue may lie before the part that calls again. To wait does not, since the second never catches up.

So one of two promises must give. Privacy wins: an operator can avoid the loss by restarting the sender, and nobody can take back what students have seen.

**What is open** (`freeze-taken-for-a-queue`), and its cost. As much as the stamps lack is lost after each switch, now with no limit. That also holds for stamps that run slow by over one part in 5,000. A mark holds no more than 109 minutes, so past that all is lost after a switch. A lecture that is recorded from its opening loses nothing, and new stamps or the next lecture end it.

**Not tried.** RTCP's reports and a playlist's dates give the sender's time of day, which could tell the two apart for those inputs. MPEG-TS and RTMP need carry none.

**Tests.** `SenderClock.RemembersADeepQueueThatNeverDrains`. `SenderClock.TakesASenderThatFrozeToBeLiveAgain` is expected to fail, by no more than 53 s. A test that asserted the limit now asserts the whole hour.
