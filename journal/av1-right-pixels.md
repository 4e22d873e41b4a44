# Check every picture before it is sent

In 0.3.0 the encoder could predict from one picture while every decoder predicted from another. Up to a third of the pixels were then far off, for
everyone, with every checksum right. A review found it by joining the real planner to the real codec, which no test did.

## The cause, and the cure for its kind

After a key, libaom's eight slots share one buffer, and `AV1_SET_REFERENCE` writes into it in place. Up to four libaom encoders took turns on one stream
(three versions, and a wide one for page turns), and each kept a table of what it believed its slots held. Loading one slot overwrote others that the table still trusted.

| option | verdict |
|---|---|
| track which slots still share the key's buffer | cures this case in six lines, but keeps a model of libaom's memory that must stay right |
| encode a dummy frame into each slot first | not built: a takeover would wait for it |
| **one encoder, where a load always leaves a single reference** | nothing is remembered across a load, so nothing can be stale |

The last became possible with [one version](av1-one-version.md). The encoder for page turns went too. It had saved 13% of a turn's time, and four tile columns for all frames take its place.

## The check

dav1d decodes each frame on the encoder's thread, and the pixels are compared in the two libraries' own buffers. A frame that differs is never given out, libaom is
thrown away, and the core makes a key. Checking after sending would cost no time, but would show the damage until that key, up to 2 s later.

The check takes 3 ms on a still page, 4 to 5 while scrolling and 7 on a full-screen film (medians, four threads, a load of 45 on 32 cores). That is a sixth of a frame's time.

It now has one thread. With four, a sanitized run of the seeded test hung for 12 minutes in `dav1d_send_data`, with every worker of Debian's dav1d 1.0.0 asleep. We saw that once,
and in a lecture it would stop the encoder for good. We did not find the cause in dav1d. These are three alternating runs of `av1_live_bench` on 4 cores of an idle machine, at a cap of 3.2 Mbit/s:

| frames a second | four threads | one |
|---|---|---|
| dense scrolling | 30.1, 29.9, 30.0 | 30.0, 29.0, 29.2 |
| the same, with a join key every 2 s | 24.8, 24.9, 24.0 | 25.8, 21.9, 27.2 |
| a film that fills the screen | 28.4, 25.9, 23.5 | 24.9, 18.0, 22.0 |

Checking a frame beside the encoding of the next would win that back, and is not built.

Two things stood in its way.

**Leaves.** libaom does not filter its own copy of a frame that no slot keeps, so that copy differs from a decoder's.

| option | full-screen film: CPU ms a frame, in three alternating runs | dB | commit |
|---|---|---|---|
| ask to refresh a slot that is not named, which refreshes nothing but makes libaom filter | 117, 114, 110 | 45.2 | aba6e92 |
| **turn the loop filter and CDEF off for such frames** | 106, 93, 90 | 44.6 | 4e0438c |

The second is softer on film, and the same on text. It rests on two documented controls, saves viewers the same filtering, and pays for the check: a film's frame takes about as
long as in 0.3.0 (medians of 41, 54 and 58 ms against 40, 40 and 60, on four busy cores).

**Takeovers.** The new leader's dav1d must hold the picture that viewers hold, and dav1d has no call to load one. A lossless key would delay the first frame by over 100 ms.
Sharing the follower's decoder would let a frame that was made but never sent spoil what a standby follows. So it decodes a blank key, and the followed pixels are written into the buffer
that it gives out, which is the one in its slots. If a later dav1d copied that buffer, the test at the encoder's start would fail.

## Tests

- The linker wraps `aom_codec_encode`, so a test can change libaom's reference by one level in one column of chroma. Spine frames, inner frames, leaves and the first frame after a takeover are all refused.
- 24 seeded lectures drive the real planner through page turns, anchors, joins, size changes and takeovers. The first version of that test passed on 0.3.0's codec, and so
  did the second: its turns were too rare, and too dear for an anchor to reach back over two. With cheaper pages and more turns, 2 of the 24 seeds find the fault there.
- With Debian's libaom 3.6 every picture is exact too, but two tests of size and sharpness miss their limits by 1% and 0.7 dB.
