# A camera on the presenter's page

## Where it is mixed

| option | verdict |
|---|---|
| Send two pictures, and mix them at the encoder or in the player. | Not built. It needs a second input, or a second stream through every relay and recorder. |
| A canvas on the page, captured as a stream. | Not built. A hidden tab draws it once a second at best. |
| **A canvas in the Worker that codes.** | Chosen. Each source's frames wake the Worker, and nothing else changes. |

A camera alone is sent at its own size. That costs every student a key at the switch, but a film at 1440p would cost four times the pixels for as long as it lasts.

## What stays private

"Alone" hides the screen, so nothing brings the screen back but a choice. A camera that stops pauses the lecture. The screen's sound is off meanwhile.
The first version kept one flag for a pause, and took a pause with no picture for one that nobody had chosen. So choosing "Alone" in a pause ended that pause as the camera opened. A chosen pause now has a flag of its own.

## Figures

`bench/browser/presenting.mjs camera`, from a hidden tab, with a 1440p desktop and Chromium's test camera, three runs on 16 vCPUs of an idle AMD EPYC:

| | 346ba882 |
|---|---|
| the camera's pictures a second, over a still screen | 28.3, 27.3, 27.4 |
| the screen's, while both move | 20, 20, 19 |
| delay at the median, ms | 402, 401, 409 |
| a page of code after 2 s, dB | 46.1, 46.0, 46.0 |

There each new screen got a new canvas, and was painted only once the encoder was free. It is now painted as it comes. No real camera has been tried.
