# No picture before the last one shown

## The problem

Independent checks of clients' records found five ways in which a class and its recording went back in time: [a takeover](bugs/v06-almanac-09-takeover-repeats-pictures.md), by up to 55 pictures; [the end of two outputs](bugs/v06-verger-04-last-pictures-twice.md);
[a turn to a stalled output](bugs/v06-usher-06-turn-to-a-stalled-output.md); [a split that heals](bugs/v06-usher-07-old-picture-as-a-split-heals.md); and [pipes out of step](bugs/v06-k24-pipes-out-of-step.md).
In each, a second way from the sender takes over, and it is behind the first.

## Options

| option | result |
|---|---|
| Compare the sender's raw stamps | Not built. Each RTMP output counts from its own call, and each RTSP reader from its own opening. An output that called 0.4 s later would be held back by that much, and one that called sooner would not be guarded. |
| Date each picture by its line's least delay | Tried twice before, for outputs: two rounds of six still went back, and then one. Between encoders it would also take two different sources for one. It is kept only for two outputs that are coded apart. |
| The leader names a packet in each hello, and the standby moves there | [Tried before](bugs/v06-k24-live-step.patch). Recurring packets made a takeover stand for 20 s. |
| **Tie two lines by a packet that both had, and hold back what is older** | Chosen. |

Each frame [carries](frame-header.md) its picture's stamp and the CRC of its packet. Relays tell both encoders the newest that they have, so a standby knows the last picture shown though it fetches only the spine.

The earlier try failed on loops, and two details mend that. A packet counts only if the encoder's own line has had it once, which also rules out a still screen: x264's packets then recur every 16 or 32 pictures.
And the search goes from the newest picture shown to the own line. The other way round, a packet that the leader has yet to show matches its last turn of the loop, and the standby seems a whole loop behind.
This way a wrong match makes it seem ahead, which holds nothing back. A hold ends 8 s after the last picture in any case.

## What each part does

| part | without it |
|---|---|
| A new run begins with no older picture or sound. | With the standby's packets 1.5 s late, the stream went back by 34 pictures. |
| A standby drops any delay beyond the leader's. | The hold alone turns each repeat into a freeze as long. One late packet left a standby 180 ms behind for a minute. |
| A turn between outputs passes over what the class has had. | 25 pictures again after a stall of 1 s, in made-up time. |
| No merge key is made of a picture over 1 s older than the other side's. | The side that lost nothing saw the picture from before the split. The second of slack lets inputs that are out of step for good merge at all. |
| A viewer decodes, but does not show, a frame that was captured before its last picture. | One that moves to the other leader's line plays it from where they parted, 0.7 s back in one run. And a merge key is coded while both lines play on. As a split healed in `two-leaders.json`, 55 of 75 viewers saw one picture from 7 to 9 captures back. |

## On real processes

These are the finds' own scripts, in `tests/finds`, on a machine with a load of 70 to 100 on 32 cores. Each cell is the steps back, in pictures.

| script | 0.7.0 | tied by one packet | by a run of 32 | and old content dated as old |
|---|---|---|---|---|
| almanac/09: 12 takeovers | 4 | none | | |
| verger/04: 12 ends | 4 and 4 | none | | |
| usher/06: 6 turns | 1, 27, 33 and 60 | **22, 27 and 33** | none in 12 | |
| usher/07: 15 healings | 95 | **96** | **80**, in one of 30 | none in 60 |

## Wrong guesses

We took a wrong match for harmless, since it holds nothing back. But the scripts' pictures show a counter, whose packets recur all the time, and a stalled line always had an earlier twin of the newest picture. So the guard did nothing while every unit test passed. Now the 32 pictures before a match must agree too, if both lines have so many.

After a split, the first pictures bear new stamps, but are decoded over the old screen. Until the next key they now count as the last picture before the loss. We did not trace the one step of 80 to that; it has not come again.

The first test on real processes read the time from the picture's brightness, and failed with the fix too: the codec's own steps are 5 levels. The second read a bar's length, and passed without the fix, since the input's pixels were not square and the bar was scaled away.

## What remains

- Two encoders whose inputs are coded apart, such as two pipes from two programs, share no packet. So do two that have not yet had the same seconds. A takeover can then still repeat (`pipes-out-of-step`).
- A standby that is ahead of its leader skips the difference.
