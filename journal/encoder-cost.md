# Coding only what has changed

## The problem

Encoders are most of a campus's cores. In 0.5.0 a leader and its standby took 1.8 cores on a lecture that stands still for most of its time, and a still slide cost half of what a film did.
libaom searches, predicts and filters every block, whether or not it has changed, and its active map does nothing with our two layers. Our own code also read or wrote each picture of 5.5 MB six times or more.

Unless a run is called live, the figures are from replaying `make_lecture.py --seed 7` on one thread, on a Zen 5 VM at load averages of 20 to 50. That makes every time about twice an idle host's.
They are CPU milliseconds for each capture, and the PSNR is the mean of each frame's.

## The roofline

| for a leader and its standby | ms | |
|---|---|---|
| decoding H.264, twice | 15.0 | Nothing can avoid it, unless a standby decodes from the last key at its takeover, which takes up to 0.4 s. |
| reading each picture once to find what changed, twice | 4.4 | It is bound by memory, at 5 GB/s. |
| coding the film and the scrolls | 10.4 | They are a fifth of the time, and all their blocks change. |
| **the floor** | **29.8** | 0.42 of 0.5.0 |
| now | 37.0 | 0.52 |
| 0.5.0, on seeds 23 and 41 | 70.8 | |

Live, both also pay for SRT, the sound, join keys and following the spine, none of which has changed. So the live ratio is 0.62.

## Each step

| step | converting | guessing the change | coding and checking | kbit/s | dB |
|---|---|---|---|---|---|
| before, with the bound | 3.8 | 2.3 | 42.0 | 290 | 50.85 |
| held blocks, kept buffers and repeats; nine patches in ten were tried and lost to a bug | 3.3 | 1.2 | 29.5 | | |
| patches that work, faint changes left to the spine, and a second pass after a large frame | 2.8 | 1.0 | 16.4 | 279 | 50.83 |
| stamps on bands, so that unchanged ones are neither compared nor copied | 2.6 | 0.6 | 15.5 | 279 | 50.83 |

Slides went from 36.5 ms of coding to 6.5, typing from 36.0 to 6.0, and reading from 56.5 to 29.9. The film stayed at 73.

**Holding.** `StillHolder` keeps a block of 16x16 while no pixel is over 6 levels away and its mean is within one. Taking a block again 1, 2 and 10 pictures after its last change beat never doing so:
typing took 7.2 ms against 10.1, since blocks that were left near the limit later tipped over it all across the page.

**Repeats.** We write a frame of skipped blocks ourselves. It is 49 bytes, where libaom's was 95, takes 0.1 ms, and can fill any slot. Neither libaom nor dav1d sees it. Each is handed a slot's pixels when it next has to read one that is out of date.

**Patches.** AV1's tiles are coded apart, and may be uneven. So a small libaom codes a window of 192x192, 448x320 or 1024x640 round the change, and its one tile is set among up to eight of our still tiles.
A vector that points out of the window means other pixels to a decoder than to that libaom. So dav1d decodes each whole frame, and its picture is the one that is kept. About one patch in 60 differs, and the picture is then coded whole.
A patch takes 40 to 80 bytes more than libaom's whole frame did, for its tiles.

## Bytes

Those steps save only 4% of the bytes. The cap of 3.2 and its bound had already halved those of reading. What is left is mostly in moving frames that no later one inherits, so we tried coarser quantizers for them.

| added to their quantizer | film, kbit/s and dB | reading | the lecture |
|---|---|---|---|
| 0 | 1,162; 46.6 | 966; 43.5 | 279; 50.83 |
| 6 | 883; 45.2 | 899; 43.4 | 240; 50.67 |
| 12, for the film alone | 738; 43.9 | | 235; 50.55 |

We took 4, and took it back: the tests of typed marks and the pointer then fail, beside a film and in a scroll. A mean PSNR does not show such things.
As it stands, the lecture of seed 41 has 275 kbit/s at 50.50 dB, where 0.5.0 with its default cap has 397 at 51.00. The PSNR of the mean error is 38.4 against 45.9, since that pays dearly for nine frames with a blank part and eleven that were put off.
Live, on seeds 101 to 103, the picture took 0.69, 0.71 and 0.76 of 0.5.0's bytes, and 60 mixed viewers were sent 0.74, 0.77 and 0.89.
Giving the denoiser three parts of the old picture, and not one, changed reading by under 2%.

## What failed, and wrong guesses

- **A window of 1408x832 for the film** saved about 7%, and lost 0.4 dB, since a patch can have no loop filter. At speed 10 libaom already passes quickly over still blocks. So `slow-film` stays.
- The first still tiles took the wrong context along the bottom edge. Each repeat then spoiled the last rows a little, and slides lost 2.7 dB. A test now tries every way in which the edges can cut a block, and the encoder tries one when it starts.
- We took libaom's frames on a still page for waste. But the pass after sharpening gave 2.2 dB for 7 kB. So spine frames stay whole until one is small.
- We expected a wrong patch always to decode. Once in three lectures dav1d could not read one, forgot its sequence header, and then failed the right frame that replaced it. Only a seed that we had not tuned to showed that.
- To compare the still tiles after each patch, with a second dav1d of its own, made a patch take 9 ms. Each pass over a picture costs 2.
- Huge pages gave about 12% in one pair of runs, which is near this host's noise. They are not turned on.

## Not built

**A standby that only decodes.** It still looks for changes, which is 3.2 ms of its 10.7, or 0.045 of 0.5.0's pair. It would have to keep FFmpeg's frames, and convert those that the leader never sent at its takeover, 3 to 7 ms each.

**Less memory.** A leader has about 680 MB, where 0.5.0 had 650. The coder with its pictures takes 300 once text has scrolled, the coder of join keys 100, and half a second of captures 88.
A still lecture needs far less, but the allocators keep what the first scroll took. A standby fell from 340 MB to 310.

An encoder with no source took 0.85% of a core, and two fifths of that was libsrt's receiving thread.

## OBS

OBS 29.0.2 played a lossless clip of reading at 2560x1440 and sent it over SRT, with and without `me=umh merange=64`. It took the option, as its log and the stream's own header show.
With no GPU it drew only a few pictures a second, so the runs that count were slowed eightfold, with the same bits for each frame. It still missed a quarter of its pictures, which makes a scroll's steps longer than the search.
From those 480 frames Holdfast made 571 kbit/s without the option, and 497 with it. That is 13%, from one pair of runs whose missed pictures differ.
