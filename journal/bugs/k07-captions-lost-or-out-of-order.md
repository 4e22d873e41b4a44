# Five ways in which captions were lost, late or false

**Found by** the author of the captions, who listed them as limits.

**How it showed.** A line that got 202 was lost with its relay, and the manual's `curl` example stopped there. A line over 5 s late came out of order. A split captioned one side only. A viewer who was away for 60 s missed lines. A restarted server passed on a recorded line.

**Cause.** A relay answered before any other server had the line. Nothing stopped a line whose successor had been shown. Only the posting relay gave a line to an encoder. Servers kept lines for 60 s, and believed any sealed datagram.

**Fix.**

- A post with no key is answered only once it has come back from an encoder, or with 504 after 10 s. It keeps the status 202, which clients may test for. A post with a key is still answered at once, and is repeated until 200.
- A viewer's 5 s of waiting start when it gets a line, and no longer when the line was posted. After 4 s an encoder refuses the missing line and all older posts, and the captioner gets 409.
- The encoders pass their logs to each other, and `holdfast caption` gives each confirmed line to the other relays that it knows.
- Servers keep lines for 5 minutes. A relay still offers a post for only 60 s, since a restarted encoder is sent all of them, at 6 messages a second, before a new one.
- A server reads a log only once its owner has answered a challenge that the server drew at its start.

**Test.** `operations.captions` has the first three on real processes, and each fails on 0.4.0. The rest are in `tests/core/captions`: `ARelayThatWasCutOffAddsNoLinesBeforeOneThatWasShown`, `AViewerOrASideThatWasCutOffForMinutesGetsEveryLine` and `ServersThatHaveRestartedPassOnNoRecordedLine`.

**The wrong guess.** At first a viewer did not wait for the line before one that was over 30 s old. After a split, an encoder gets the last minute of posts before the other's older lines, so they came out of order.

**Cost.** A plain post waits for a round trip to an encoder. The first line from each log takes one more round trip at each hop. A viewer that joins or changes its relay reads 5 minutes of lines, about 9 kB of ordinary speech. The command makes up to 15 more calls for each line, and may take 2 s to exit if a relay is dead. A line that comes too late is left out, where it used to be shown out of order.

**Still open.**

- `captions-after-a-long-absence`. The limit has moved, and is still there. Rows are read one after another, so every line of a long absence delays the live ones, and a student cannot have both all lines in order and lines with their sound. A transcript beside the captions would allow both, and is a new feature.
- `captions-across-a-split`. If a line is posted to one side of a total split and the next only to the other, that side cannot tell a late line from a lost one. It must stop its captions for as long as the split lasts, lose the confirmed line, or show it out of order. It does the last. The command avoids this while it can reach a relay on each side.

**Two cures that were built and undone.**

Keeping lines for two hours passes the test of a long absence. The page's own code in Chromium, at 960x540 with a line every 3 s, then shows no live line for a long time, while the picture and the sound are live.
Every joiner would also fetch two hours of lines, and a laptop that wakes in the next lecture would be shown the last one.

| absence | 5 minutes | 20 minutes | 60 minutes |
|---|---|---|---|
| until a new line is in sight as it comes | 114 s | 258 s | 462 s |

An encoder that does not hear the other can take no post whose predecessor it lacks. One line was posted to the first side of a split, and then 60 to the second in 3 minutes. A student of the second side saw:

| | during the split | after it | in order |
|---|---|---|---|
| as it is | 60 | all 61 | all but the first |
| with the cure | 0 | 20, since posts expire | yes |
| with the cure, if the first side has died | 0 | 0 | |
| with the cure, if posts do not name their predecessor, as in the manual's `curl` | 60 | all 61 | all but the first |

The second side cannot tell the second row from the third. So the cure takes a deaf student's captions away, for good in one case, to put one line in its place.
