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

**What is open.** The rule errs both ways.

- `freeze-taken-for-a-queue`: as much as the freeze is lost after each switch. From 2 minutes after the freeze, that is at most 30 s. To undo the dating would let private seconds in after every stall.
- `queue-taken-for-a-freeze`: that limit is the third row. Without it, a sender that slept through a break of 15 minutes would lose the 15 minutes after it.

A sender that starts anew, with new stamps, ends both.

**Not tried.** RTCP's reports and a playlist's dates give the sender's time of day, which could tell the two apart for those inputs. MPEG-TS and RTMP need carry none.

**Tests.** `SenderClock.TakesASenderThatFrozeToBeLiveAgain` and `SenderClock.RemembersADeepQueueThatNeverDrains` are expected to fail, by no more than 53 s and 15 s.
