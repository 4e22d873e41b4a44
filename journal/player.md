# The player

The promises are proved on the C++ viewer core, in the simulator. A page that decided anything for itself would be a
second viewer that nobody had proved. So the page runs that core as WebAssembly (129 kB, 49 kB compressed) and only
carries out its orders. What was left to decide is below. Figures are from 32 vCPUs of AMD EPYC with no GPU, while other
jobs kept the load average between 30 and 60: they rank the options, and overstate each.

## Where the picture is drawn

The Worker must read datagrams promptly, since the relay's gate waits on its confirmations. Drawing a 1440p frame took
over 20 ms, so an OffscreenCanvas in the Worker was ruled out before it was built. The Worker hands the page up to four frames
that it has not yet taken, and beyond that a newer frame replaces one that still waits. A blocked page therefore cannot grow a queue.

The first version drew on a 2D canvas (commit f2eaa43). Between two X displays Chromium was then 60 ms slower than Firefox,
though we had expected the reverse: Firefox's decoder converts every frame to RGB. Chromium just pays for that conversion
later, on the page's thread. We timed the ways of showing 100 frames of 2560x1440 in a 1920x1080 window, one run each:

| ms a frame | Chromium: the call | all its processes | Firefox: the call | all its processes |
|---|---|---|---|---|
| nothing drawn | 0 | 3 | 0 | 8 |
| 2D canvas | 22 | 46 | 5 | 21 |
| 2D canvas, `desynchronized` | 24 | 48 | 5 | 20 |
| 2D canvas of the window's size | 33 | 55 | 13 | 23 |
| `bitmaprenderer` | 37 | 67 | 0 | 53 |
| video element fed by `MediaStreamTrackGenerator` | 0.2 | 24 | not offered | |

In two alternating pairs of runs the median screen-to-screen delay was 160 and 177 ms with the canvas, and 107 and 156 ms
with the video element, which also showed a tenth more frames. It costs a second path of 15 lines, and one new way to
freeze: a media key can pause the element, so each frame resumes it. Chromium gets the video element and Firefox the canvas.

## Shrinking without losing lines

In a frame of 960x540, 15 of 60 lines of one pixel vanished from a 1440p page, while an `<img>` kept them all. Browsers shrink a video
or a canvas by reading two pixels for each that they draw, so beyond a ratio of 2 some are never read. We drew that page in each way
that might help, and read the screen. The figure is the share of its ink that the faintest line kept:

| way | Chromium at 960 | at 1344 | at 390 | Firefox at 960 | at 1344 | at 390 |
|---|---|---|---|---|---|---|
| `<img>`, for comparison | 0.84 | 0.12 | 0.82 | 1.06 | 1.01 | 1.00 |
| video or canvas, with or without `image-rendering` | 0 | 0.18 | 0 | 0 | 0.12 | 0 |
| a canvas of the frame's size, `imageSmoothingQuality` high | 0.84 | 0.12 | 0.82 | 0 | 0.12 | 0 |
| `createImageBitmap` with a size | 0.83 | 0.54 | 0.85 | 1.06 | 1.01 | 1.00 |
| halving until the ratio is under 1.5 | 0.89 | 1.00 | 0.95 | 0.84 | 0.96 | 0.93 |

We had expected the browser's own "high" quality to do. Firefox ignores it, and in Chromium it fades lines just under a ratio of 2, as
the `<img>` does. A bitmap took about twice as long as halving. Halving is done above a ratio of 1.7, where a line still keeps half its
ink; a lower limit would blur more windows for little gain.

Halving on canvases (commit 9299260) cost a Chromium with no GPU 74 ms of CPU for each picture of slides, against 27 ms unhalved, since
the whole frame is first turned to RGB on the page's thread. So where there is a video element to feed, the page halves the luma plane
itself and hands over I444, which takes 28 ms and keeps all of the colour. Those are single runs of
`bench/browser/devices.mjs pace --webcodecs --width`, at a load average of 40 to 55.

WebKitGTK then still lost lines at 400 pixels. It scales a canvas element by the nearest pixel at any ratio, whatever the CSS says, so
on a canvas the last step is drawn too. Only a test that reads the screen in each engine could have shown that.

## When the picture is painted

A picture that is decoded at the moment it is due is late by its decode time, and that time varies most at a flip. So the core orders
each decode ahead, and the page holds the picture for the refresh that is nearest to its moment.

- Taking the nearest refresh was not enough. When the moments fall midway between two refreshes, 2 ms of jitter sent them to each in
  turn: 119 of 299 gaps were 17 or 50 ms, in made-up time. A picture now leans up to 4 ms the way the last one did, which leaves at most one.
- A frame that is scrolled out of view gets no refreshes. A timer was the first stand-in, but Chromium throttles timers there too, and 90
  pictures took about 30 s. The next picture's arrival now does the timer's job.

## Saying what is in the way

Four different causes all read as "Joining" for ever. Each needed evidence that the page already had, or one word more from the relay:

| cause | evidence |
|---|---|
| no encoder yet | `/join` says so. The relay's "unavailable" would not do, since it also means "wait a moment" in mid-lecture |
| a network that passes HTTP and nothing else | `/join` keeps answering, and no connection carries a byte |
| a sandbox with no origin | `self.origin` is "null" |
| a file that does not come or does not run | two Workers in a row fail. Each failure used to start a timer of its own, so they multiplied; now one object owns the only timer |

A seat and a pass used to live in the frame's history, which a reload of the course page throws away. `sessionStorage` outlives that, but a
duplicated tab copies it. So the page writes its note only as it goes, and the next page removes it: there is nothing to copy while anyone watches.

## Sound

Decoded packets are scheduled as Web Audio buffers, end to end on whole samples. Messages drive this, so the throttled
timers of a background tab do not matter, and no AudioWorklet or ring buffer was needed.

At first the picture was shown at once and sound as soon after as it could be (commit f2eaa43). The test's median was 66 ms
and it passed. Listing every clap showed what the median hid. The core sets sound 40 ms back to allow for its repeats,
the page let it drift 40 ms more to avoid seams, and the browser's output latency set a floor of its own:

| sound behind the paint, 33 claps, ms | clean link | 8% loss, 20 ms | 8% loss, 100 ms | breaks in 30 s |
|---|---|---|---|---|
| picture at once, drift of -15 to +40 | 58 to 175 | 38 to 87 | 35 to 99 | 2, 0, 0 |
| picture held for the output, drift of -35 to +20 | 40 to 63 | 27 to 60 | 22 to 63 | 0, 2, 1 |

The hold is open-loop: it follows how late the sound must be, and does not feed back on itself. It also covers an output
that is 200 ms away (53 ms behind, in the test). This is the one piece of timing that the page adds. It would serve
better as a floor under the core's playout delay, where the wait would buy time for repairs too.

## A frozen picture never looks live

The core knows what it ordered, but not what was painted. The page therefore calls a picture live only if the core says so
and it has itself painted one in the last second. Tests hang the decoder and block the Worker to check this. The watchdog
for a hung decoder counts ticks and not seconds, or every page that woke from sleep would throw away a good decoder.

## What the real browsers found

- After a 30 s freeze the core replayed the whole spine, and displayed frames that were 30, 24 and 15 s old on the way. No
  check of the ten objects to that, since the time counts as catching up. The core now hides the replay after a sleep.
- A viewer that lost its session after its relay's pins had rotated fell back to WebSocket for good, because the page
  refreshed its contacts only every 3 s or so and the fallback won. It now asks as soon as it has no seat.
- We feared that at 8% loss a slow QUIC handshake would often lose its race with WebSocket, whose packets the test link
  does not drop. It won 20 of 20 joins in each browser.
- With the link's MTU at 1,280 both browsers fell back. The link counts an IPv6 header, and over IPv4 the browsers pad their
  first packet to fill 1,280 bytes with a 20-byte one. The test now gives them a true IPv4 path of 1,280 bytes, and a
  second test checks the fallback on a narrower one.
- A Worker script that was rewritten through the debugging protocol could not reach loopback at all, probably because
  Chromium then takes it for a public page. The tests now break the Worker's APIs after it has loaded. The guess was right: with
  `--ip-address-space-overrides`, a public page cannot fail over to a private relay until the permission is granted. A page cannot
  learn an address's kind, and only a request raises the question, so the window makes one to each relay that `/join` names. Having
  the relay resolve its peers' names and name a private one would spare public fleets those three requests, but a campus's DNS may
  answer a relay and a student differently. The prompt itself was not seen, since the tests are headless. A grant through the
  debugging protocol also works in a frame with no `allow`, so the need for that attribute rests on MDN's description.

## Beside WebRTC

The first samples at 8% loss had no freezes, but a median delay of 159 ms at a 20 ms round trip and 296 and 298 ms at 100 ms.
The latter missed half of Janus's 560 ms. The wait at the gate grows with the depth of the reference tree, so the encoder of 0.2.0
flattened the tree when much of its audience was far away; [a tree for each viewer](versions.md) has replaced that. The comparison's fleet had one
viewer, which therefore got the shape that suited it. A far viewer in a near audience did not: in the 3,000-viewer trial with
AV1, the far class had a median of 303 ms before any painting.

With every core busy (load average 70 to 79) the comparison came out much the same: no freeze against Janus's 9, at medians of 126 to
132 ms and 217 to 219. But one return from an outage in 36 then took 210 ms, against an aim of 200.

## Comparing pixels

Chromium hands out I420, so its hashes are compared with dav1d's as well as with its own loss-free decode. Firefox hands out
only RGB, so it is compared with itself. The reference decode shares no code with the player, and reads the stream that the
encoder saved. Copying and hashing 15 MB a frame slows headless Firefox to between 3 and 9 frames a second on a busy machine,
which the test tolerates: skipping is what it is there to check.

## Firefox froze when the sound began

Two of six runs of the sound benchmark in Firefox gave no result, and no test in ctest ever hung, so the benchmark's own
clean-up was suspected. Repeating only its start, about 4 runs in 10 hung. The Worker ran on and the bar said "Live",
but the display showed the first picture for good. Marks printed around each browser call ended inside the first
`getOutputTimestamp()`, with the page's thread waiting on a lock. The tests never met it, because a headless Firefox with no
sound server never starts its context.

Our guess is that Firefox asks PulseAudio for the latency while holding a lock that the audio callback needs. Asking later might
make that rarer, but not impossible, so on Linux Firefox is never asked, and 40 ms is assumed. All 14 starts then went through. The
price is that the picture does not wait for slow earphones there.

## A busy machine

At a load average of 15 to 41 the median screen-to-screen delay was 106 to 130 ms on a clean link and 224 to 240 ms at 100 ms and
8% loss, some 35 to 70 ms more than on a quiet machine. That was release 0.2.0, where Chromium had 50 and 188 ms, and Firefox 60 and 188.
At a load average of 55 to 95 and with raised scheduling priority, the median screen-to-screen delay was 119 to 278 ms. With all four
runs at once and the browsers at ordinary priority it rose to between 169 and 438 ms, and Firefox's sound spread from 127 ms
before the picture to 109 ms after.

## What the page assumes of browsers

| assumption | source | verdict |
|---|---|---|
| one codec string, and no size or colour in the configuration, serve every stream | 16x16 to 4096x1000 and 1600x2560, in both browsers | right: the true size, and a test colour within 4 of 255 |
| a missing `VideoDecoder` means an old browser | MDN: it exists in secure contexts only | wrong; the page now names plain HTTP |
| a decoder that is reclaimed in the background reports an error | Chromium's `reclaimable_codec.cc`: `QuotaExceededError` | right; it counts as lost |
| a sound decoder answers or fails | nothing promises it | unsafe; one with 32 packets unanswered is replaced |
| `getOutputTimestamp()` never blocks | Firefox 153 with PulseAudio | wrong; see above |
| datagram writers and queue limits go by several names | the WebTransport IDL of two drafts | right |
| software AV1 decoding is there | WebKit enables AV1 only with a hardware decoder | not in Safari, which is untested |

## Exact pictures and a crowd, in release 0.2.0

**Exact pictures.** In version 0.2.0, a real X desktop was watched through 8% loss at 100 ms, a late join, a 1 s outage and a relay kill. All 913
pictures that Chromium displayed equalled dav1d's loss-free decode. All 965 that Firefox displayed equalled its own
loss-free decode; it hands out only RGB, so it cannot be compared with dav1d. The command is
`PICTURES=300 node web/tests/desktop.test.js`, and ctest runs it with 30.

**In a crowd.** `node bench/browser/crowd.mjs scenarios/lecture.json` puts two Chromiums and two Firefoxes among 3,000 simulated
viewers and 40 relays, all on that desktop. The browsers keep no records, so the checks see them through the relays' alone. It was last run on
version 0.2.0, where that version's ten checks held. Each of the browsers' 9,159 pictures had the encoder's checksum, and the 3,769 that
two browsers of a kind both displayed had the same pixels.

## The player's rules in 0.7.0

[The students' page](../docs/player.md) says what each state means for them. These are the rules by which the player chooses one.

| the bar says | whose problem it is | how the player knows |
|---|---|---|
| Reconnecting | not known yet | There has been no picture for a second. |
| Paused | the instructor's | The relay says that the source is disconnected. |
| Interrupted | the encoder's | The relay answers, but says that nothing reaches it. |
| Cannot connect | the relays' or the network's | No relay is heard, and a request to one fails at once. Over HTTPS, a network that wants a sign-in looks the same, so the notice names both. |
| Sign in | the network's | A request to a relay is answered with somebody else's web page. |
| Waiting | the fleet's | Relays answer but give no seat, or say that no key frame can be made. |
| No other server | the relay's or the student's | For 5 s there has been no live picture, and other relays have said that they are full. The player shows what its own relay still gives. |
| No connection | probably the student's | No relay is heard, and a request to one gets no answer. A fleet's only relay looks the same if it hangs. |
| Offline | the student's | Requests fail, and the browser says that it has no network. |
| Slow connection | the student's | The relay says that the link cannot carry the stream, or pictures keep coming over 2 s late. |
| Slow device | the student's | Pictures keep coming over 2 s late, and the decoder takes 400 ms for each. |
| Blocked | the network's | The relay has answered web requests for 6 s, but no connection for the stream has carried a byte. |
| Cannot start | a proxy's or an extension's | The player's Worker has failed twice in a row. The notice gives the error. |

| link | how the player knows | it is behind by |
|---|---|---|
| far | No round trip has been under 270 ms. | 1.5 s at 300 ms, 3 s at 400 ms and 5 s at 600 ms |
| thin | It has never carried much over 1.6 Mbit/s, and after the first 8 s (30 s on WebSocket) a picture is 1.5 s late. | 4 to 20 s. Picture and sound pause together whenever that grows. It shrinks by 5 ms a second. |

- A picture that has stood for a second turns grey, unless the connection or the device is merely slow. A page that is full learns of the lecture's end within about 10 s.
- A student who plays late is told of the instructor's pause as late.
- The cost of an hour is measured in this lecture once it has played for 20 s, without the packets' headers and the upload.
- The picture is held back by up to 300 ms to match wireless earphones, except in Firefox on Linux, where asking for their delay can freeze the browser.
- A lost packet of sound is concealed, and a longer loss fades out. A page that is kept from running for over 200 ms also leaves a hole.
- Downloads come from another relay if the page's own sends nothing for 4 s. A player that has not started after 20 s starts again, and waits twice as long.
- If UDP is suddenly blocked, the player changes to WebSocket after 0.2 s, while it shows the frames that it has in hand. In Chromium, `node bench/browser/gaps.mjs udp chromium` measures a longest gap of 0.1 s. After two breaks of the student's own link within four minutes, it waits 1.4 s instead.
- An iPhone lets only a video fill its screen. So the button hands the picture and its captions to the system's player, and takes it back when there is a notice to read.
- In a player of up to 240 pixels' height, a notice shrinks to its headline until it is pointed at or tapped.

## Decoders by device

Holdfast uses unusual features of AV1, so the player tests the browser's decoder before it takes a seat. If that is missing, gets a pixel wrong or later fails twice,
the player downloads dav1d in WebAssembly (about 200 kB). A browser with no Opus decoder gets libopus likewise. The statistics name the decoder in use.

A slow device is sent only as many frames as it can decode, down to 2.5 a second. One that is slower still skips ahead whenever it is 5 s behind. [One server core](figures-of-0.7.0.md#the-players-own-decoder) runs dav1d at about the full frame rate, with little to spare in a fast scroll.

**No real phone, Apple device, GPU or hardware decoder has been tested, and neither has Windows or macOS.** Their rows say what should happen, going by the APIs that their makers list.

| device | decodes pictures with | decodes sound with | what was tested |
|---|---|---|---|
| Chromium 156 on Linux | its own decoder | its own decoder | Everything. |
| Firefox 153 ESR on Linux | its own decoder | its own decoder | Loss, faults, both transports, and exact pictures with both decoders. |
| WebKitGTK 2.50 on Linux | its own decoder if GStreamer has one, or else dav1d | either | Exact pictures with both decoders, thin lines, captions and sound, over WebSocket. |
| Chrome and Edge on Windows, macOS, ChromeOS and Android | its own decoder | its own decoder | Only a phone's layout and gestures, in Chromium's emulation. |
| Safari 16.4 or later on an M3, an iPhone 15 Pro or newer | the hardware, if it passes the test | libopus before Safari 26 | Only with Chromium imitating faulty decoders and an iPhone's full screen. |
| Safari 16.4 or later on older Macs, iPhones and iPads | dav1d | libopus before Safari 26 | Only with WebKitGTK standing in, without AV1, AudioDecoder and WebTransport. |
| a browser with no WebCodecs | dav1d | libopus | WebKitGTK with WebCodecs removed. |
| Safari before 16.4, or any browser with neither AV1 nor WebAssembly SIMD | nothing, and says "Unsupported" | | Chromium with both removed. |

The player asks the browser to decode in software, which is known to be exact, but Safari ignores that request. HTTPS was tested only with a certificate that Chromium was told to trust.

## What an embedding page may rely on

The player uses no cookies. It remembers its seat in the frame's history, and in `sessionStorage` while the course page reloads. If the browser blocks storage in frames,
a reload of the course page counts as a new visit. It keeps the volume and the choices of captions and sound only in `localStorage`.

A frame's id in the records and in a saved stream is `BigInt(term) << 32n | BigInt(capture)`. Its field `id` has the low 53 bits of that, which are all of it for a fleet's first 29 hours.

The player uses WebTransport over UDP, and WebSocket while UDP is blocked. If a network throttles UDP by dropping packets, it changes to WebSocket after about 7 s of a poor picture. A throttle that queues packets looks like a full link, and is not left.

A student whose round trip is about 360 ms or more is also sent a key frame every 2 s, which can treble the download.
