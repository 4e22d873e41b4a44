# Cuts and deletions that hold

Four ways were left in which a recording told a wrong thing, after [orders](segments.md) had been built.

## A cut caption in the live transcript

A student who came after a cut could read its captions until the lecture ended. The transcript is a set that only grows, and every server and each relay's disk gives it back to the others.

| design | why, or why not |
|---|---|
| Relays get the cuts' spans. | A line that came by a page, or from a disk, has no epoch or capture, only an age. So each relay would guess anew which lines are meant. |
| Cuts go in the bulletin. | A fleet with no control service has none, and a cut would wait for the database. |
| The recorder posts a mark as if it were a caption. | Posts go up at about 40 a second, in order. The marks of a cut of ten minutes would hold live lines up for 7 s, by reckoning. |
| The recorder's tap asks, as it does for lines. | A recorder has no tap in a pause, which is when an instructor cuts. |
| **The recorder names the lines' ids to every relay, twice a second until the end.** | It takes exactly the lines that the recording loses. It needs no answer, and a relay that was away hears it next time. |

A strike is one more line, with no text, whose id is the struck line's with every bit turned. So summaries, pages and the stored file carry it unchanged, and no copy of the text wins against it.
A relay also tells the encoders at once, or a relay that joins later would get the text from them first. Open pages drop the row when they next read the transcript.

A relay of 0.7.0 keeps the text, and its page shows an empty row for each strike. A deletion strikes nothing: the class was shown those lines, as it is shown those of a pause.

On the way I found that a recorder which restarts files old captions again under the newest epoch, where no cut covers them. The reader now lets the first copy of a line decide. That has no test.

## A cut beyond a hole

The player's clock shortens any gap of over 10 s to 1 s. A recorder with such a hole, or with no start, has other times than its twin, whose copy the instructor may have watched.

| design | why, or why not |
|---|---|
| Cut by this one's times now, and by the other's when it is back. | The wrong span would be lost for good, and the right one shown meanwhile. |
| Tell a hole from a pause by the frames. | A take also begins with frames whose reference is missing, and a hole may hold a pause. |
| Refuse whenever a recorder is down. | Most cuts would then wait for no reason. |
| **Note up to which date it had all that a twin had, and refuse beyond any later break.** | It errs only toward refusing, as for a pause after the twin died. `hide` works meanwhile, and `--anyway` is for a twin that never returns. |

## An older picture in a growing copy

The campus's check cut a span, and both recorders still served a picture of it. A split had healed, and the other leader's frames had come 3 s late. The growing copy showed them when they came, in a segment that the cut did not touch.
Such a frame is now decoded and not shown. A finished archive is played in the order of capture, so only a growing copy had this.

## A recording with no start

It was called `ready` when one recorder began late and the other lost its disk. Nothing can save those seconds, but the state was wrong.

A tap has seen the start if it gets one of the stream's first 90 frames, or if its oldest frame is off the record. Until then its note `lacks_start`, which only a finished fetch from a twin that has the start clears.
I first meant to go by the take's own beginning, which each frame carries. But a late or silent sender's first picture comes any time after that, and would have been called damaged.

A recorder that misses a whole first take, and sees the second begin, still does not know. The first may have been empty.

## A hole in the middle

An archive now shows that by itself, once it has ended. It `lacks_middle` if two neighbouring frames of one leader's term and one take are over 10 s apart, beyond what was cut, and their serial numbers show that frames were made between them.
A pause changes the take, and an encoder that stood still made no frames, so neither counts. Frames with no seal count only with no control service, since a pause of 0.6.0 left no note.
At first I compared serial numbers across terms. An independent test killed the leader in a presenter's break, and the whole recording was called `damaged`: a new leader counts the captures that have passed.

That still misses a whole take, and a hole that touches a pause or a change of leader (`ready-without-a-take`). Control's list of pauses says how many takes there were, but not which had frames.
The cure is for each take's frames to name the last frame of the take before, which is a new mark in the stream.

## A deletion under 0.6.0

That release drops a note's `life`, so its deletion had life 0, and lost against any earlier restore that the deleting recorder could not look up. There were two such cases.

1. The restore was made under 0.7.0, or undid an expiry. Neither is in the book of orders.
2. 0.6.0 ran for under a minute, so `ages` still listed the life, and the note was taken for a backup's.

A life is a date in milliseconds, so such a deletion now gets the date of its note's file. A later restore still wins. A backup that brings such a note with a new date, and removes the archive, deletes the recording again.
