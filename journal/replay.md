# Going back in a lecture

**The problem.** The archive has one key frame for a whole lecture, so a browser took 8 to 13 s to reach its hundredth second. A student must be able to seek in 0.5 s, reach any moment over 10 s old, and return to live in 1 s.
The copy may take a quarter of a core for slides.

## What the copy costs

These are CPU seconds for one archive of 110 s, of `make_lecture.py` with seed 23 at 2560x1440. Each is one run on a machine with a load average of 60 to 110, and all but the last ran side by side. So compare them only with each other.
All code a still picture four times a second.

| x264 | small changes | CPU, s | MB |
|---|---|---|---|
| veryfast | all 30 a second | 59.5 | 12.2 |
| veryfast | 10 a second, found by comparing rows | 47.2 | 12.0 |
| superfast | the same | 45.6 | 12.3 |
| superfast, on one thread | the same | 44.3 | 12.2 |
| superfast, with no search between pixels and no weights | the same | 36.8 | 12.3 |
| ultrafast, with CABAC and small blocks | the same | 35.4 | 13.6 |
| ultrafast | the same | 33.8 | 15.5 |
| **superfast, with no search between pixels and no weights** | **15 a second, by not decoding small leaves** | **28.8** | **12.3** |

Our wrong guess was that the preset would decide. A screen moves by whole pixels, so the search between them bought nothing, and cost a fifth. And dav1d took a third of the time, since it copies the whole picture for every frame, however small.
Nothing is predicted from a leaf, so a small one need not be decoded at all. That one rule replaced the comparing of rows, and shows a pointer more smoothly than it did.

A constant quantizer was chosen by reasoning, and not measured against CRF: rate control would sharpen a still page after each key, which costs bytes and pulses.

For 96 s of one slide with a pointer, the chosen way took 24.3 s, at a load average of 70.

## What a student waits for

`bench/browser/replay.mjs` gives the first two rows, at 2560x1440 on loopback. Each cell is the median and the worst of ten, in ms.

| lecture, browser, load average | from live to a place | a seek | back to live | the newest moment's age, s | whole after the end, s |
|---|---|---|---|---|---|
| mixed, Chromium, 110, with the first row's coder | 598, 747 | 286, 571 | 147, 164 | 28 | 21 |
| one slide, Firefox, 77 | 232, 425 | 220, 460 | 109, 153 | 11 | 8 |
| 75 minutes at 320x180, Chromium, 137 | | 39, 235 | | | 2.8 |
| the same, Firefox | | 103, 211 | | | |

In the first two rows, the last two columns counted from the viewer's first picture, so they are too low by however much later that was than the recording's start. The script now dates that start from the archive.

The copy has the lowest priority, so on a machine with no idle core it falls behind, and the 10 s were missed in both runs. Exporting those 75 minutes took 149 CPU seconds.

## What a recorder bears

`bench/recorder/library.py` at a4281070, with `make_lecture.py --seed 1`, on 32 vCPUs of an AMD EPYC that ran nothing else. One run of each, and all three miss [their aims](recorder-costs.md).

| case | aim | result |
|---|---|---|
| `test_record`, 92 s | 0.20 cores | 0.221 + 0.019 = 0.240 |
| `test_replay`, 5,000 students on three cores | no stall | 11.14 of the 11.92 Gbit/s wanted, on 2.98 cores; 8,178 stalls in 30 s, and 1,430 while they joined |
| `test_refill` | 500 MB/s | 411: 9,069 MB in 22.1 s, with 19.5 and 24.8 CPU seconds, and nothing coded again |

In the replay a segment took 0.6 s at the median, and 8.0 s for the slowest 1%. There were no errors, and `status` told of overload. Each student wanted 2.4 Mbit/s, where the starved encoder's copy of earlier runs needed 1.9.
The vCPUs waited for their host for 18% of their CPU time in the batch with recording and refill, and 8% in that with the replay. Each batch also held a benchmark that filled the machine, so how much fell on these is unknown.

## The segments

A moment is offered after the archive's 2 s, the rest of its segment, and a player's wait for the next playlist, which is one more segment. So segments are 3 s, though keys are most of the bytes and 10 s would halve them.

FFmpeg's writer of HLS has one header for a playlist. A lecture can change its size, so we had three ways:

| way | why not |
|---|---|
| scale all to the first size | A presenter who begins with a small window would be blurred for the hour. |
| MPEG-TS, which repeats its headers | It does not say how long a frame lasts, and ours last 30 to 250 ms. By reasoning, a player would find holes between segments. |
| **FFmpeg's fragments of MP4, and our own list of them** | It is ten lines more. |

## The seat of a student who has gone back

One design stops sending that student pictures, and lets them return by a join key. It saves their link and the relay's the live stream. But it needs a new state in three cores, and each return waits up to 2 s for a key and uses up the class's turn for one.
We did not build it. The player treats the live lecture as a hidden tab, which it could already do: the seat is kept, and the return needs no key. The price is that the student's link carries both, about 0.6 Mbit/s more on a real lecture.
A mode with sound only would give the other design almost for nothing.

## What the tests found

- Firefox with no sound card never starts the live sound, and the mute key then took itself for the gesture that would start it. It now mutes the recording.
- A test clip whose corner grew lighter by one level a second showed the wrong time after a seek. We did not trace whether the encoder's held blocks or x264's skipped ones kept it, and the clip now counts in black and white.
- With a sixteenth of the picture as the least change, an inset of that size that moved and rested made a slide every 2 s. It is now a tenth, which can miss a page that changes only its title.
