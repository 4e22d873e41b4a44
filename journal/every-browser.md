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

The decoder's Worker starts from a blob, since a script's address must be the page's own, and that relay may be dead by the time the
browser's decoder fails.

**A wrong guess.** We first made each VideoFrame straight from dav1d's memory, with a `layout` of offsets and strides. Chromium was right.
Firefox and WebKit both drew an orange square blue. The planes are now packed first, and the tests look at a colour on the screen as well as
at the hash.

## The trial of a browser's decoder

`isConfigSupported` cannot tell that a decoder holds pictures back, so the player decodes a sample. It was two small lossy keys, whose
pixels nobody looked at. But Safari uses the hardware whatever is asked, checksums cover only what goes into a decoder, and a lecture
does three things that a film never does: it leaves frames out, names slots freely and has lossless frames. A decoder that got one wrong
would have shown a damaged screen, with every check holding.

| way to judge | verdict |
|---|---|
| a hash of the planes, against dav1d's | exact, but Firefox gives only RGB, and no two browsers convert alike |
| RGB against the right picture, with a tolerance | an error of one level passes, and such errors add up along a chain |
| reach each picture twice, by the chain and by a lossless frame, and compare the decoder with itself | exact in any format, but blind to an error that is the same in every picture |

The trial uses the first where there is a luma plane, and the third always. The build makes it with the lecture's own encoder, because a
stored stream would go on testing last year's coding tools. It is nine pictures of 640x360 in 8 kB. The tests play decoders that get one
pixel wrong by one level, in each kind of frame. No real hardware decoder has taken the trial.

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

The aims were 28 frames a second on one core, and 10 within 1 s of live on a core four times slower. On a quiet core dav1d takes 13 to
15 ms for a frame of film or scrolling, so the first has room, and in eight runs of nine the engines showed all that the encoder made.
But we have had no idle machine, so only four of those reached 28. With the whole browser on one core, drawing in software included,
version 0.3.0 showed 24 of 24 frames of scrolling in Chromium, 14 of 24 in Firefox and 7 of 24 in WebKitGTK.

The second aim is missed: 4 to 7 frames a second, and up to 1.8 s late. One slowed run in Firefox ended with an error that we did not
keep, and its repeat is the one reported. Version 0.3.0 had reached 10 on film, so we suspected the new encoder. Run back to back in
Chromium, the old showed 9.0 and the new 7.8, at load averages of 41 and 60, which settles nothing. Skipping frames saves less than it
seems, since the frames that remain predict from further back and cost more. Not tried: a run on an idle machine, a newer dav1d than
ogv's of 2020, dav1d's threads (which need cross-origin isolation, and so cannot work in most course pages), and turning off CDEF in
the encoder.

## Frame rates and joins, before the playout budget

**The player's own decoder.** `node bench/browser/devices.mjs pace|join ENGINE CLIP` plays the clips of `bench/av1/make_clips.py`
with the browser's AV1 removed. dav1d uses one thread. The machine's load average was 17 to 60, so the
encoder often made fewer than 30 frames a second; each cell is frames shown of frames made.

| engine | slides | film | scrolling | film, decoder 4 times slower | scrolling, 4 times slower | first picture, 100 ms away: WebCodecs / dav1d |
|---|---|---|---|---|---|---|
| Chromium | 30 of 30 | 22 of 22 | 29 of 29 | 5 of 18, at most 0.9 s late | 6 of 21, at most 1.2 s late | 1.80 / 1.89 s |
| Firefox | 28 of 28 | 20 of 20 | 18 of 18 | 6 of 30, at most 1.0 s late | 5 of 23, at most 1.1 s late | 2.05 / 2.04 s |
| WebKitGTK | 22 of 29 | 30 of 30 | 28 of 28 | 7 of 30, at most 1.0 s late | 4 of 23, at most 1.8 s late | none / 2.89 s |

Each cell is one run of 20 s, and a first picture is the median of 7 visits with nothing cached. In the slowed runs, waiting for a core
is stretched fourfold too. Every picture compared equalled a loss-free decode.
