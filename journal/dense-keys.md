# A dense lecture's keys

## The problem

With the live encoder, 750 viewers on a gigabit held in two runs of three. The third had 4 refusals. A join key was one lossless picture of 390 to 630 kB, and keys take only what frames leave of the link: about 130 Mbit/s as the last seats go.
Fifty joins a second of 500 kB need 230. `sim` shows the same, on the class of `bench/av1/dense_class.py` with only the key's size changed:

| join key, kB | students refused, for each seed from 9201 |
|---|---|
| 600 | 20, 1, 17 |
| 330 | 0, 0, 0 |
| 210 | 0, 0 |

**The limit.** The pixels must be exact, so a key cannot be smaller than what drew them: about 165 to 195 kB for a dense page, and then the camera.

## The design

A spine frame leaves a *coat* on each cell that it paints or moves (`src/media/av1/dense/canvas.h`). A coat keeps those under it, so what is painted over is freed. A key (`repainter.h`) is then:

1. a lossless key of the cells that the coats do not arrive at, such as the camera;
2. up to 16 frames that paint the live coats again, each in the first frame that has its quantizer and its scroll;
3. one frame that takes each cell from one or the other, and fills every slot.

The frames of step 2 are decoded and compared cell by cell, so a wrong guess costs bytes and never a pixel. The whole key is decoded once more before it is sent.

| other way | why not |
|---|---|
| replay the spine's frames byte for byte, as [other lectures](av1-joins.md) do | They hold every picture of the camera, and what has left the screen. A campus could not use them. |
| a slower lossless key | The camera took 63 kB at speed 10, and 60 at best. |
| refresh the camera every few seconds, and replay its tiles | It would save about 50 kB. But the page's pixels reach into the window through the deblocking, and every viewer would pay. Not built. |

**Nothing that has left the screen may be in a key,** since keys are recorded and the moment before may be off the record. A coat is used only if its pixels, moved by the scrolls since, are a likeness of what is there now.
Two guesses at that were wrong. The painter's own test of a whole cell passed grey text that was rubbed out beside a bold line, so blocks of 8 pixels are compared. And with the old coat left out, the residue that had rubbed it out still showed it, in negative.
So the pixels that a residue was added to are judged too. A change of up to about 8 shades in the mean square can pass, as it can on the screen itself.

The first key of a dense lecture is now plain paper too, or a title slide, on which most students join, would have no coats.

## Results

`av1_floor_bench` on `make_lecture.py --camera --seconds 62 --seed 11`, at 0.85 Mbit/s, with a key every 2 s. The seed was used while building.

| on the screen, beside a camera | lossless, kB | painted again, kB |
|---|---|---|
| dense prose | 572 | 209 |
| lighter slides | 209 to 307 | 145 to 183 |
| a photograph and prose | 504 | 339 |
| code | 271 | 182 |
| in and after a scroll | 409 to 475 | 283 to 341 |
| a film on a slide | 199 to 303 | 192 to 275 |

Beside a page, 70 to 95 kB are the camera and the cells round it. With no camera, on the fresh seed 41, a dense page fell from 389 to 219 kB, and a lighter slide from 140 to 77.
A film that fills the screen stays at 180 kB, and noise at 540. After a takeover the coats are unknown until the next page.

It costs time. On a machine at a load of over 100, a key took 510 ms of CPU to make at the median, where a lossless one took about 360, and 100 ms to decode, against 45.
Chromium and Firefox, each joining on another key, showed the same pixels as their twins.

## A lost relay in a film

`bench/seats/fifth_promise.py`'s case, with only the key's size changed, on two seeds. **It is better, and not cured.** The picture goes on meanwhile.

| join key, kB | the last is a member again after, s | late, of 280 |
|---|---|---|
| 480 | 8.3; over 10 | 61; 50 |
| 300, as for a film on a slide | 7.2; 5.9 | 27; 16 |
| 180, as for a full screen | 4.6; 6.0 | 0; 13 |

## The merge key

A [merge key](merge-key.md) goes to every viewer, and was a lossy key of any size. In a dense lecture it is now paper and one painted frame, in half of the window. Frames keep that half free while it is made, and it waits until they have.
So a heal shows the top of the page in two shades, and then the rest. The synthetic source cannot shrink a key, so only unit tests cover this.

## Firefox

In the earlier live runs Firefox showed about 40% of the pictures. The benchmark hashed every one, and Firefox gives a picture only as RGB, which it makes on the page's thread. On four busy cores one copy held that thread for 89 to 108 ms at the median, against 10 in Chromium.
So the benchmark was the cause. It now hashes one picture in fifteen, and prints each browser's frame rate.

## Live

The class of 750 has not yet been run with these keys. A class of 30 shared four busy cores with the encoder and four browsers. Its keys were 159 to 348 kB, and no picture differed between two browsers of a kind.
The encoder made only about 10 frames a second there, and checks 5, 7 and 8 failed, so that run says nothing of timing.
