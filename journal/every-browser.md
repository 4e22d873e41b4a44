# A decoder for every browser

Safari decodes AV1 only where the hardware does, which a published survey put at 21% of Mac and 37% of iOS sessions. Such a
browser took a seat and a join key, and then said "Unsupported". A decoder that gave each picture four frames late caused a loop of
keys. The figures that hold today are in docs/player.md.

## One stream, and dav1d in WebAssembly

| option | why not |
|---|---|
| a second rendition in VP9 | an earlier probe measured 9.4 Mbit/s for scrolling prose, against 1.45 in AV1, and it needs a second encoder |
| one in H.264 | no lossless join key |
| dav1d built from source | not tried: it needs a source archive and a build description of our own, and ogv's build was already known to be exact |

The price is that ogv 1.9.0 has had no release since 2024. We call its module directly, since its script copies each picture twice, so
the one-letter names of its imports are pinned with its hash.

dav1d runs in a Worker of its own. A key takes it 80 to 170 ms on a fast core, and the core's Worker would confirm nothing meanwhile.
Only the ability to run it is checked before the seat. The download overlaps the dial and the wait for a key, which is why the first
picture comes about 0.1 s later and not several round trips.

`isConfigSupported` cannot tell that a decoder holds pictures back, so the player decodes a sample instead.

**A wrong guess.** We first made each VideoFrame straight from dav1d's memory, with a `layout` of offsets and strides. Chromium was right.
Firefox and WebKit both drew an orange square blue. The planes are now packed first, and the tests look at a colour on the screen as well as
at the hash.

## A slow device

The viewer already skipped frames that were overdue, but it was still sent all of them, and on the chain version nothing short of a
whole spine step can be skipped. So it now reports a pace, and gets the tree. The pace comes from how long frames wait for the
decoder. A time for each frame would have made a pipelined hardware decoder look slow.

| design | a decoder of 25 frames a second shows | Chromium on film, 4 times slower |
|---|---|---|
| whole levels: 30, 15, 7.5 or 2.5 frames a second (c4c2b0c) | 19.8, as it decoded frames that were then too late | 4.8 |
| the last level thinned evenly to fit | 22.5, all that it is sent | 10.2 |

The two browser runs were on different machines, both saturated. The first column is from the cores' own tests.

Two faults turned up only when we looked for them:

- A viewer on the spine alone took the 400 ms between frames for a sick relay, and asked its spare 61 times in 30 s. The alarm now allows
  for the pace that was asked for.
- A device too slow even for the spine decoded towards the live edge for ever, and showed nothing. It now shows each spine frame, and
  withdraws when it is 5 s behind.

## What is missed

The aims were 28 frames a second on one core, and 10 within 1 s of live on a core four times slower. At 13 to 15 ms a frame the first has
room, and Chromium and Firefox showed all that the encoder made. But we had no idle machine, so only slides reached 28. The second was met
on film in Chromium and Firefox, and missed on scrolling and in WebKitGTK. Skipping frames saves less than it seems, since the frames that
remain predict from further back and cost more. Not tried: a second run on an idle machine, dav1d's threads (which need cross-origin
isolation, and so cannot work in most course pages), and turning off CDEF in the encoder.
