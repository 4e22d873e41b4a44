# A decoder for every browser

Safari decodes AV1 only where the hardware does, which a published survey put at 21% of Mac and 37% of iOS sessions. Such a
browser took a seat and a join key, and then said "Unsupported". A decoder that gave each picture four frames late caused a loop of
keys. The figures that hold today are in docs/player.md.

## One stream, and dav1d in WebAssembly

| option | why not |
|---|---|
| a second rendition in VP9 | an earlier probe measured 9.4 Mbit/s for scrolling prose, against 1.45 in AV1, and it needs a second encoder |
| one in H.264 | no lossless join key |
| dav1d as the npm package ogv builds it | used until 2995622. It is exact, but half as fast as our own build |

dav1d runs in a Worker of its own. A key takes it 40 to 100 ms on a fast core, and the core's Worker would confirm nothing meanwhile.
Only the ability to run it is checked before the seat. The download overlaps the dial and the wait for a key, which is why the first
picture comes about 0.1 s later and not several round trips.

The decoder's Worker starts from a blob, since a script's address must be the page's own, and that relay may be dead by the time the
browser's decoder fails.

**A wrong guess.** We first made each VideoFrame straight from dav1d's memory, with a `layout` of offsets and strides. Chromium was right.
Firefox and WebKit both drew an orange square blue. The planes are now packed first, and the tests look at a colour on the screen as well as
at the hash.

## Making dav1d twice as fast

With each decode slowed four times the player showed 4 to 7 frames a second, against an aim of 10. We had suspected the encoder, and
which frames a slow device asks for. A profile of dav1d, built from Debian's source with names, showed something plainer: on the film,
the loop filter took 23%, copying and interpolating blocks 23%, and CDEF 13%. dav1d has vector code for those on every processor, but none for
WebAssembly, and the compiler makes little of its C.

So `src/apps/dav1d_wasm` has those three in WebAssembly SIMD. The linker's `--wrap` puts them into dav1d's tables, and its source is
not patched. The figures are the mean ms a frame in Node, taking each frame's best of five decodes, at a load average of 26:

| build | film | scrolling |
|---|---|---|
| ogv's | 13.5 | 16.4 |
| ours, with `-O3` and bulk memory | 7.5 | 8.8 |
| without bulk memory | 7.2 | 8.0 |
| with link-time optimisation | 7.0 | 8.4 |
| with that and `-O2`, without bulk memory | 8.6 | 8.4 |

We had hoped that a newer compiler alone would do. In the first profiles, plain dav1d 1.0.0 was no faster than ogv's build, and the flags above differ by
little more than the noise. What is left is spread thin. Scrolling spends 27% on reading symbols and palettes, and a film that fills the screen a fifth on its
transforms. That film takes about 45 ms a frame on the busy machine, so it would be thinned even on a fast core.

The price is 540 lines that must match the specification to the bit. `web/tests/dav1d.test.js` compares them with FFmpeg's dav1d on 20 streams made
to work each filter hard.

## Drawing cost more than decoding

Firefox's page thread then took 70% of a core, and WebKitGTK showed 19 frames a second. Timing each way of drawing at 1280x720, in ms a call:

| way | Firefox | WebKitGTK with no GPU compositing |
|---|---|---|
| `drawImage` of the 1440p VideoFrame | 22 | 37 |
| of a frame halved to I444, as for Chromium's video element | not supported | not supported |
| of a frame halved to I420, which loses colour | 6 | 6 |
| `putImageData` | 1 | 1 |

So a vector loop of 1 kB makes the colours, and halves the picture on the way where it is shown small. The whole browser went from 53 to 34 ms of
CPU a picture in Firefox, and from 67 to 42 in WebKitGTK. It replaced a WebGL painter (last in c29c4ef) that served only browsers without WebCodecs.
On a device with a GPU, handing WebGL the planes may well be cheaper still, but we had none to measure on. A window over 1,505 pixels wide is not halved, and
was not measured.

## What is left to save in WebKitGTK

We expected one bottleneck, and found none. Of the 21 ms that a picture of the film took on one core, decoding took 5.5, and the three copies of its planes about 2.
Colouring took 1.4, and scaling the canvas about 1.5. WebKit's own painting took 4, and most of the rest went on messages between its threads and processes.
On scrolling, decoding is half. Decoder times are for each frame's best of three, in Node and in WebKit's `jsc`. The others are from `perf`, or from runs with one step left out.

| change | gain | kept |
|---|---|---|
| the inverse transforms on four rows at once | 11% of decoding on film, 5% on scrolling | yes |
| CDEF passes over plain blocks | 5 to 10% on scrolling | yes |
| planes are packed in WebAssembly, and not by 2,880 calls from script | about 0.4 ms | yes |
| the Worker polls by a timer, since WebKit sends a MessageChannel's messages through its network process | about 0.7 ms | yes |
| the symbol decoder in vectors, or in 64-bit words with no branch | 0 to 4% on scrolling, though it takes a fifth of the time | no |
| link-time optimisation; no bulk memory | within the noise | no |
| painting only the band of rows that changed | none to rely on: coding moves stray pixels, so the band was 70% of the film's height and nearly all of a scroll's | no |
| handing over plain bytes in place of a VideoFrame | 3 ms worse in the decoder's Worker | no |
| a canvas with alpha, or with `willReadFrequently`; a timer in place of the refresh | within the noise | no |

The transforms are dav1d's own source, in which the build turns each value into a vector, so none of their arithmetic is ours. They were also compared once with dav1d's C
on 93,000 random blocks of every size and type.

The table has the ms of CPU for a picture, with the whole browser on one core, in three alternating runs. The host had 32 vCPUs of Zen 3, and ran all six cells at once.
That left each encoder only 23 to 29 frames a second, so the figures rank the two builds and overstate both.

| engine | film, before (51f4971) | after (61f1de5) | scrolling, before | after |
|---|---|---|---|---|
| Chromium | 32, 28, 28 | 26, 22, 24 | 56, 35, 49 | 44, 30, 33 |
| Firefox | 32, 26, 26 | 27, 23, 25 | 56, 40, 35 | 42, 41, 36 |
| WebKitGTK | 38, 29, 33 | 32, 25, 29 | 72, 46, 63 | 52, 35, 46 |

**A wrong guess.** We took WebKitGTK to have no AV1 of its own, so its first picture had nothing to be compared with. It only lacked GStreamer's plugin, and with
`gstreamer1.0-plugins-bad` it passes the trial.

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

The player's decoder is not pipelined, so each frame that it is handed early only adds delay. But the pace is found from waiting, and a short queue makes frames wait.
These are frames a second, and the longest delay in ms, for scrolling with each decode slowed four times:

| decoder, and frames handed over at once | Chromium | Firefox | WebKitGTK |
|---|---|---|---|
| ogv's, 4 | 7.2, 1,024 | 7.3, 1,227 | 4.3, 1,325 |
| ours, 4 (a7f1c94) | 11.3, 897 | 16.6, 776 | 11.8, 1,066 |
| ours, 2 (fc839cf) | 14.1, 718; 10.4, 708 | 9.6, 743 | 10.5, 860; 4.3, 1,162 |
| ours, 3 | 15.2, 739; 12.8, 838 | 11.4, 756; 13.1, 813 | 8.7, 1,374; 11.6, 888; 11.1, 1,018 |

The load average moved between 13 and 41, and waiting for a core is stretched fourfold too, so the last three rows differ by little more than the noise. We kept 3.

## What is missed

The aims were 28 frames a second on one core, and 10 within 1 s of live on a core four times slower. At a load average of 5 to 10, the quietest that we had, 34 of 36 runs
met them, and [the manual](figures-of-0.7.0.md#the-players-own-decoder) has those figures. The two misses are WebKitGTK on one core, at 26.7 and 26.8. So the load was only part of the cause:
it needs 32 to 34 ms a picture even then. On a busier machine:

- With the whole browser on one core, WebKitGTK reached 28 in some runs, and 22 to 26 in most. It needs 28 to 39 ms a picture, as the machine's
  load varies. With more cores for its drawing it showed 28.9 of 28.9 on film and 29.5 of 29.5 on scrolling.
- Slowed, it showed 11 to 14 in five runs of six, and 8.7 in one. In three of them its worst picture was over 1 s late, by up to 0.4 s.
  Only the decoding is slowed in those runs, and not the drawing.
- At a load average of 42 the encoder made only 27.4 frames a second of scrolling, and Chromium showed them all.

The cheaper build (61f1de5 and later) has had no quiet host, so it is not shown to close that miss. These are all of its runs, in frames a second. "Zen 3" is the host that ran six cells at
once, where the encoders made 25 to 29. "Zen 5" had a load average of 15 to 49 and a speed that wandered, and its encoder made 10 to 30.

| engine | host | one core: film | scrolling | decodes slowed: film | scrolling |
|---|---|---|---|---|---|
| Chromium | Zen 3 | all that were made | 19.3, 25.6, 24.9 | 18.8 to 20.4 | 3.9 to 4.2 |
| Firefox | Zen 3 | all that were made | 20.6, 20.3, 24.0 | 13.7 to 14.2 | 3.6 to 3.9 |
| WebKitGTK | Zen 3 | all that were made | 17.3, 24.4, 19.4 | 14.3 to 15.8 | 3.5 to 3.6 |
| Chromium | Zen 5 | | 28.6 | | 11.9 |
| Firefox | Zen 5 | | 14.9 | | 4.2 |
| WebKitGTK | Zen 5 | 30.0, 29.9, 21.1 | 20.1, 22.4, 20.1, 24.4, 10.1, 8.7 | 13.5 | 4.3 to 7.8, and once it never became live |

Slowed, the film stayed within 1 s of live, and scrolling was up to 1.6 s late. The older build did the same beside it, with 4.4 against 4.7. Scrolling has a cliff: the frames
that a slow device keeps are the ones that reach furthest back, and those cost it three to four times the mean. So asking for fewer saves little.

**Slowing the decodes is the kind reading of "a core four times slower".** `slow_core.py` takes three quarters of the core from the whole browser, which then also draws and receives at that speed.
The aim is far off there, in every engine. On Zen 3 the film had 1.7 to 3.0 frames a second and scrolling 0.2 to 1.3, up to 14 s late, and with two such cores scrolling had 2.4 to 3.0.
The older build on Zen 5 had 4.5 to 5.9 and 0.3 to 3.8. Such a core has 25 ms for each of 10 pictures, and receiving, sound and painting with no GPU take most of that before any decoding.
A second rendition of half the size is the cure that is left, and it was not built.

Not tried: dav1d's threads, which need cross-origin isolation and so cannot work in most course pages, and turning off CDEF in the encoder.

## Gaps that are not the page's

**A turn to a photograph.** In Chromium the painted gaps followed those that the core had planned to within a refresh, except where the photograph
itself arrived with no time in hand. Its decoding, 55 to 70 ms, then adds to the gap. The aim is 150 ms, and twelve runs at a load average of 14 to 23 kept under 120.
At 50 to 80, three runs of four missed it, with 220, 326 and 468 ms. The gaps that the core had planned there were already 128, 253 and 414 ms, so the frames came late or waited
for a decoder that had no core. The page added 54 to 92 ms.

**Servers that fail.** The aim is 120 ms, of which the presenter takes 95 on purpose, to spread the frames in hand. One earlier run in each browser, on a busy machine, had 133 and 173 ms, and
their cause was not found. Six later runs had at most 112, with no change to how the page paints.

**UDP is blocked in mid-lecture.** Every connection goes silent at once, which the core takes for a break of the viewer's own link, so it dials
nothing for 1.4 s. At a lone relay it redials by WebSocket after 200 ms, and the gap is 0.1 s in place of 1.3. We tried doing so always, which deletes a
rule. A test of three relays then had no freeze, and the gaps of eight simulated scenarios hardly moved. But each real break of 1.3 s then costs up to four TCP
handshakes, where a test demands none, so it was not kept.
