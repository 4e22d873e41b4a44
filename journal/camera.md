# A camera on the presenter's page

## Where it is mixed

| option | verdict |
|---|---|
| Send two pictures, and mix them at the encoder or in the player. | Not built. It needs a second input, or a second stream through every relay and recorder. |
| A canvas on the page, captured as a stream. | Not built. A hidden tab draws it once a second at best. |
| A canvas in the Worker that codes. | Built first. Each source's frames wake the Worker, but the whole screen goes to RGB and back. |
| **In that Worker, in the screen's own pixel format.** | Chosen. Only the corner is converted. |

A camera alone is sent at its own size. That costs every student a key at the switch, but a film at 1440p would cost four times the pixels for as long as it lasts.

## What stays private

"Alone" hides the screen, so nothing brings the screen back but a choice. A camera that stops pauses the lecture. The screen's sound is off meanwhile.
The first version kept one flag for a pause, and took a pause with no picture for one that nobody had chosen. So choosing "Alone" in a pause ended that pause as the camera opened. A chosen pause now has a flag of its own.

## Figures

`bench/browser/presenting.mjs camera`, from a hidden tab, with a 1440p desktop and Chromium's test camera, on an idle AMD EPYC:

| | 346ba882, three runs on 16 vCPUs | a4281070, two runs on 32 |
|---|---|---|
| the camera's pictures a second, over a still screen | 28.3, 27.3, 27.4 | 29.7, 29.7 |
| the screen's, while both move | 20, 20, 19 | 26, 25 |
| coded, whether the screen moves or not | | 30.0, 30.0 |
| delay at the median, ms | 402, 401, 409 | 383, 391 |
| delay for 99%, ms | | 461, 467 |
| the longest gap between the screen's pictures, ms | | 134, 147 |
| holes in the sound | | none |
| a page of code after 2 s, dB | 46.1, 46.0, 46.0 | 45.6, 45.7 |

The page now codes 30 a second, but a student sees 25 or 26 of a moving screen's. The machines differ, so not all of the gain need be the code's.

At 346ba882 each new screen got a new canvas, and was painted only once the encoder was free. No real camera has been tried.

### Where the time went

Medians of 40 pictures at 1440p, in Chromium with no GPU, on two cores of a busy machine:

| | ms |
|---|---|
| coding a picture | 18 to 21 |
| mixing by canvas, with a moving screen | 27 |
| the same with a still one | 9 |
| mixing in the screen's format | 13, of which 10 shrink the camera while the encoder is busy |

Shrinking the camera by `createImageBitmap`, by `copyTo` as RGBX, or with its colours relabelled as sRGB took as long.

A wrong guess: that a still screen costs nothing. X11's capture gives 28 pictures a second even then. Each was painted, and each was coded in place of the camera's next. The camera now sets the pace, and the screen waits up to 45 ms for it.

The same benchmark for 10 s, two runs each, with 170 to 280 runnable threads on 32 cores. So trust the ratios only. The sources gave 24 to 29 and 30 pictures a second.

| pictures a second | canvas, painted as the screen comes | and paced by the camera | and mixed in the screen's format |
|---|---|---|---|
| coded, while both move | 14.5, 16.8 | 20.2, 18.0 | 28.7, 27.7 |
| the screen's that a student saw | 12, 13 | 17, 14 | 23, 18 |
| coded, over a still screen | 17.9, 15.5 | 19.9, 19.0 | 29.7, 26.7 |
| the camera's that a student saw | 23.7, 21.7 | 22.6, 23.0 | 27.6, 24.6 |
| code after 4 s, dB | 46.0, 46.2 | 46.0, 46.0 | 45.7, 45.8 |

A student's count can be above the coded one, since the lecture's encoder goes on sharpening the corner, and the benchmark takes that for a new picture.
