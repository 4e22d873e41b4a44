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

**The smaller keys did not cure the refusals: two runs of three held, as before, and the third refused 58.** [The relay's one thread was the limit](#one-thread-is-too-few). These are all the runs of `bench/av1/dense_class.py --seed N` at 996fc1ee, on an idle VM with 32 vCPUs of AMD EPYC.
The last has `--viewers 1000 --least-mbps 0.6`. The seeds were fresh, and no simulated viewer froze in any run.

| seed | 9301 | 9302 | 9303 | 9304 |
|---|---|---|---|---|
| asked | 750 | 750 | 750 | 1,000 |
| admitted; refused | 750; 0 | 750; 0 | **692; 58** | **842; 158** |
| checks that fail, with their violations | none | none | 7 (59) | 7 (159), 8 (11) |
| lowest frame rate | 28.9 | 29.0 | 29.6 | 25.9 |
| raw gap p99; worst, ms | 67; 133 | 66; 158 | 51; 100 | 79; 115 |
| delay p50; p99; worst, ms | 500; 676; 3,130 | 500; 680; 3,277 | 501; 671; 3,185 | 500; 686; 3,406 |
| first picture p50; p99; worst, ms | 242; 1,053; 1,515 | 265; 989; 1,399 | 246; 773; 1,488 | 267; 1,804; 2,450 |
| join keys, kB | 135 to 291 | 152 to 334 | 164 to 331 | not kept |
| the two Chromiums, frames a second | 29.5; 29.8 | 29.4; 29.6 | 29.4; 29.8 | not kept |
| the two Firefoxes | 29.4; 29.4 | 29.6; 29.4 | 26.8; 26.5 | not kept |
| worst gap in Chromium; in Firefox, ms | 100; 107 | 100; 108 | 101; 172 | not kept |
| pictures that differ between twins, of those compared | 0 of 159 | 0 of 161 | 0 of 158 | not kept |

Seed 9303's keys were hardly larger than 9302's, and those who were refused were never admitted later. `sim` had refused nobody with keys of 330 kB, so it misses something here.

Before that, a class of 30 shared four busy cores with the encoder and four browsers. Its keys were 159 to 348 kB, and no picture differed between two browsers of a kind.
The encoder made only about 10 frames a second there, and checks 5, 7 and 8 failed, so that run says nothing of timing.

## One thread is too few

We suspected the line of keys, and the weights of lossy seats. The relay's log, which the benchmark now keeps, points to its CPU. **The refusals themselves did not come again,** so the cause is inferred from how near these runs came.
All admitted everyone and held all checks. The first six are of b35cf93b on an idle VM. The last two shared their cores' siblings with other work, as a slower host would.

| seed | 9303 | 9303 | 9311 | 9312 | 9303 | 9311, with 1,000 | 9303, busy host | the same, on two threads |
|---|---|---|---|---|---|---|---|---|
| seats by CPU at the start | 670 | 661 | 671 | 482 | 494 | 704 | 684 | 707 on the first |
| as the last students came | 1,001 | 1,058 | 1,042 | 920 | 838 | 1,017 | **766** | 707 and 640 |
| the thread's busy time afterwards, % | 42 | 43 | 44 | 48 | 50 | 60 | 50 | 33 and 27 |
| freezes | 0 | 0 | 0 | 8 | 0 | 0 | 0 | 0 |
| Firefox, frames a second | 29.8 | 29.9 | 29.7 | 29.2 | 29.0 | 29.1 | 20.5 | 17.5 |

With the four browsers 754 seats are needed. The link has 860, and held 29 for lossy viewers when 455 were seated. So the CPU's margin was 2% to 40%, and went with the speed of the host.
The run that seated 692 also had the slowest Firefoxes of its three. The eight freezes of seed 9312, whose lowest frame rate was 28.7, are not traced.

The gauge goes by its gloomiest readings of the last 20 s or so. On the busy host the thread seemed a third slower for 2 s as the rush began, and its seats then rose by only 8 a second. That caution is meant, and we left it.

**The fault was in the default.** `init` and `doctor` count on a relay taking the threads that a guarantee needs, but it took one for each 2 Gbit/s, as if a seat were still 4 Mbit/s. A stated link now gets one for each 800 Mbit/s,
which is about 600 dense seats. The second sleeps until the first is half full. The benchmark follows that default. A scenario that names no `threads` still has one, and a host of two cores too, so a slow one may seat fewer than 750.

These are all the runs of 6ba4ca33, on two threads and fresh seeds, on an idle VM of 32 vCPUs. The last has `--viewers 1000 --least-mbps 0.6`. **Each admitted everyone, held all checks and had no freeze.**

| seed | 9601 | 9602 | 9603 | 9601, with 1,000 |
|---|---|---|---|---|
| lowest frame rate | 29.1 | 29.1 | 29.4 | 29.7 |
| worst raw gap; delay p99, ms | 99; 662 | 98; 671 | 97; 652 | 97; 672 |
| uneven, % | 3.3 | 3.7 | 2.3 | 1.7 |
| the slowest of the four browsers, frames a second | 29.6 | 29.5 | 29.3 | 29.7 |
| pictures that differ between twins, of those compared | 0 of 160 | 0 of 160 | 0 of 159 | 0 of 161 |
