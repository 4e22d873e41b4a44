# Continuing another encoder's AV1 stream

A standby must go on from the picture that viewers hold, with no key. Several versions of one capture need the same thing: an
encoder that predicts from a frame that it did not make. One class, `VersionCoder`, does both. It copies the picture into libaom's
slot with `AV1_SET_REFERENCE`. A standby gets that picture by decoding the spine with dav1d, and a version gets it from the
encoder beside it.

Versions have since [gone](av1-one-version.md), and the class is now `SlotCoder`. The shared buffer in the table below was foreseen only by half:
it [gave wrong pictures](av1-right-pixels.md).

Times are from 2560x1440 clips on a busy host, and are good to about 25%.

## The other option: a twin

libaom is deterministic, so a standby could encode the same input and stay identical. But the quantizer and the skipped captures
follow the clock, two inputs never give the same pixels, and a restarted encoder has no history. It was not built. Decoding 3 frames a
second also costs a small part of what encoding 30 does.

## What libaom remembers besides its slots

| what | symptom | cure |
|---|---|---|
| its last input, against which it looks for motion | not measured alone; [av1.md](av1.md) has the stale blocks that it causes | the reference's own input is encoded first, and that frame is dropped |
| after a key, all slots share one buffer | none, as it was foreseen | loading one slot forgets the others that held the same frame |
| its buffers' sides are multiples of 8 | Debian's build stopped on an assertion at 1030x194 | the picture is padded |
| whether each layer has had a frame | the first scroll step of a run cost 258 kB instead of 4 | a new encoder codes a blank key and a blank inner frame |

The last was first blamed on the key before it, and twelve dropped frames after the key changed nothing. They were all in layer 0.
The same fault was in 0.2.0. Setting an encoder up takes 10 to 45 ms, so it is done when the first picture is captured.

Another release of libaom might write another sequence header, under which viewers would misread the new frames. So the standby
compares the stream's header with its own, and makes a key if they differ. Those of 3.6 and 3.14.1 are equal.

## What it costs

A takeover was made at every spine frame of each clip, beside the leader's own frame.

| | typing | scrolling | slides | film |
|---|---|---|---|---|
| median bytes: takeover, leader | 266, 270 | 38,011, 37,992 | 280, 91 | 7,623, 7,685 |
| median time of the takeover, ms | 17 | 33 | 17 | 30 |

dav1d takes 2 to 8 ms for an idle frame, 15 ms for 53 kB, 33 ms for 166 kB, and 31 to 58 ms for a lossless key of 250 to 700 kB.
The synthetic codec charges these, and 15 ms more for a takeover's first frame. In a trial of the demo desktop in which the leader
was killed twice, paused and cut off, the worst raw gap was 195 ms, with no shared key but the first.

## Versions and the cores

| versions while scrolling | CPU ms a capture | until the last is done, p50 and p95, ms |
|---|---|---|
| 1 | 24 | 9, 21 |
| 2 | 48 | 14, 27 |
| 3 | 66 | 20, 32 |

Their number first followed from the count of cores alone. But the next capture waits for all of them, and at a load of 34 on 32
cores a wired viewer got 22.1 and 24.3 frames a second while scrolling. Now the count also falls when captures take over 22 and 27 ms
on average. In runs that alternated with those, the same viewer got 25.7 and 28.9. The trial of four takeovers had failed checks 8
and 12, with 27.7 frames a second at a load of 42. With this rule, at a load of 35, all twelve held, and its worst raw gap was 222 ms.
