# The presenter's page, and a spare for every source

## The problem

An instructor needed OBS, and the one host that took the call was a single point of failure. A second call was always a second presenter.

## Where two paths meet

| option | verdict |
|---|---|
| Each path feeds one encoder, and the standby takes over when the leader's source stops | Not built. A source counts as lost only after 1 s, and the lecture would have no standby for as long as one host is down. |
| One ingest host passes its copy to the other | Not built. The other is then the single point. |
| **Each host copies to both encoders, and each encoder merges** | The hosts share no state, and the cores do not change. |

The page numbers its pieces, so the first copy of each wins, and nothing has to notice a loss. Killing or pausing a host left gaps of 49 to 89 ms, against 51 to 68 with no fault (24 losses).

A hall's two outputs cannot be merged so. They may be coded apart, MediaMTX restamps one, and one that calls again starts its counters afresh. So the encoder decodes both, and keeps one on the air until that has given nothing for 100 ms.
Twenty losses of the output on the air left gaps of 100 to 172 ms. Those were by SRT, and one by RTMP left 134 ms. It costs a second decoder on each encoder.

The backup says what it is in its stream id. We first meant to go by the caller's address alone, but two presenters behind one NAT would then take turns on the air. The address must match as well, or a stranger's backup would be shown whenever the presenter stalled.

A wrong guess about the measure: an encoder goes on making 30 frames a second while its source stands. So gaps between a student's frames show nothing, and the tests read a clock in the picture.

## No container

We meant to write live Matroska. Two byte streams cannot be merged without parsing them, and a late encoder needs the header. Pieces with a header of 14 bytes need neither, fit the WebSocket server's limit on a message, and are each one SRT message. So the ingest host keeps no media.

SRT's latency would have added 120 ms between the host and the encoder. A page's copies turn off both timed delivery and dropping. [The hang that we met before](input-timeline.md) is in the thread for timed delivery, which then does not run.

## The uplink

Browsers give a page only TCP, or QUIC under their own congestion control. So:

- Sound has its own connection to each host, and only sound sets the encoder's delay.
- A window of pieces shrinks when both connections' round trips grow by 40 ms.
- The next picture is coded only once the last has left. A slow link gets fewer pictures, and never a backlog.
- The two paths send different pieces first, and repeat each other only until both encoders have the picture.
- Keys are made only when an encoder's receipt shows that it cannot go on.

## The quantizer

Chromium 156 on a busy machine, with a 2560x1440 page of dense 14-pixel code:

| mode | key, kB | page turn, kB | the picture after it, kB |
|---|---|---|---|
| 20 Mbit/s | 358 | 395 | 0.2 |
| quantizer 4 | 577 | 650 | 25 |
| 12 | 501 | 569 | 4 |
| 30 | 403 | 435 | 2 |
| 63 | 329 | 314 | 1 |
| 200 | 201 | 172 | 0.2 |

A fixed quantizer gives the same sharpness whatever came before. Coarse steps save little on text, so the page coarsens only after three heavy pictures in a row.

At the student's display, a page of code had 45.4 dB with quantizers 10 and 16, and 44.6 with 24, against 46.0 to 46.2 from X11. So it is 16.

## The delay

[The last runs](#delay-and-sharpness) are below. The machine was never idle, and the median followed its load: 441 and 445 ms at a load average of 50, and 463 to 540 at 75 or more. A screen of 512x288 took 303 ms to the student's decoder, so most of the rest is spent on 1440p pixels: Chromium's encoder alone took 27 ms for a usual picture, and 0.5 to 1.7 s for its slowest.

At first each picture waited for its sound, and was stamped by the count of samples, which comes in bunches on a busy machine. Pictures are now stamped by a smoothed clock, and may lead their sound by 80 ms. The two runs before that gave 482 and 540 ms, and the one after it at a like load 463, which proves little.

## Who serves the page

An ingest host could, but the link would die with it, and so would a reload. The relays serve it at the campus's one address, with the list of ingest hosts. The link is then a function of the lecture and the secret alone.
The relays could have taken the pieces too, which would need no second certificate. We kept presenters off the threads that a crowd of students fills.

## Following the manual

A run with Chromium's real dialogs, driven by the mouse, showed two faults that the tests' automatic answers had hidden. The key stood in the address bar, where a shared screen would show it to the class. And on sharing a tab the browser turned to it, so its question about the microphone was never seen, and the lecture was live with no voice.

## Restarts

`bench/browser/restarts.mjs` kills the only ingest host and starts it at once. FFmpeg is started again as soon as it fails, with a key every 2 s.

| the presenter uses | the student's picture stood for, ms |
|---|---|
| SRT | 400, 417, 413, 465, 518 |
| the page | 783, 750, 737, 747, 682 |
| RTMP | 4,681, 4,667, 2,768, 4,650, 4,697 |

RTMP misses the aim of 2 s. MediaMTX looks at the first 2 s of a call before it gives any of it, by a constant in its source. Our reader then comes just after the second key, and waits for the third. A reader that waited inside MediaMTX could save the second part, but not the first. That takes an RTMP server of our own.

A restarted encoder was without its presenter for 4.3 and 5.4 s, until libsrt gave the old copy up. Giving up sooner would cost an encoder that was only paused its call, and a wait for a key. So a copy whose acknowledgements stop is dialled again beside itself, and an encoder that still has it refuses. That took 0.4 to 1.2 s in six runs.

## Delay and sharpness

`bench/browser/presenting.mjs` shares a 1440p desktop from a hidden tab, and reads both displays from outside. Sharpness is the PSNR of a full page of 14-pixel code. Each row is one run of 30 s, on 8 free vCPUs of a busy VM of AMD EPYC, with no graphics card.

| source, and its link | delay at the median and the 99th percentile, ms | holes in the sound | sharpness, dB | the new page is shown within |
|---|---|---|---|---|
| X11, for comparison | 256, 264 | it has no sound | 46.5 | 1 s |
| the page, on loopback | 326, 390 | none | 45.7 | 1 s |
| 40 ms, 1% loss, 10 Mbit/s | 357, 457 | one of 60 ms | 45.7 | 2 s |
| 100 ms, 2% loss, 3 Mbit/s | 422, 517 | none | 45.7 | 4 s |
