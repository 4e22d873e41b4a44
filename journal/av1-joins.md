# Cheaper joins: replay the page

A joiner needs exactly the pixels that the members hold. A lossless key of a still page was 250 to 510 kB, two to five times the
frames that drew it, because lossy coding leaves noise that lossless coding must keep. The target was 200 kB.

| option | kB for prose, code and a photograph | verdict |
|---|---|---|
| a lossless key at speed 10 | 514, 321, 286 | kept as the fallback; the only design up to commit 19bdbaf |
| the same at speed 7 | 434, 267, 271 | twice as slow, which most links lose by |
| the flip coded as a key, and sent to members as an intra-only frame | about 240 for prose | not built: a key takes twice as long as a flip to encode, and that is everyone's freeze |
| **the page's own frames, with lossless corrections** | 288, 176, 114 | what runs |

## How it works

A flip predicts from the page before, which a joiner lacks. But it takes little from there except the background and what stayed,
such as a toolbar. So a join key is a sequence:

1. A lossless key of the page before, with every block that the flip replaced painted in the background's colour. This is 4 to 18 kB.
2. The flip, byte for byte as the members got it. It decodes to between 10 and 50 dB of the true picture.
3. A lossless inter frame to the exact reference of the next frame. Blocks that are right already cost nothing.
4. The frame that sharpened the page.
5. A lossless inter frame to the newest spine picture, which covers typing, a clock or a pointer.

Corrections make the result exact whatever the flip predicted from, so a wrong guess costs bytes and never a wrong picture. The
encoder compares each correction's result with its target, and falls back if they differ, as they mostly do on libaom 3.6. The player
decodes every step and shows the last. Nothing changes for members, relays or the limit of one key in 2 s.

The first join on a page takes 180 to 270 ms to make, against 100 to 150 for a lossless key. Steps 1 to 4 are kept, so later ones take 60 to
90 ms. Decoding takes 35 to 65 ms, against 30 to 50.

## What went wrong

- A spine frame in mid-scroll looks like a flip to the guess of its size, and trying it took up to 500 ms. It is now told apart by costing far less than was guessed.
- A page that was scrolled and then sharpened was replayed from its first picture, for 594 kB against a lossless 498. Every
  correction is now checked beforehand, by counting changed blocks.
- The dropped frame that sets libaom's last input was coded at quantizer 63 with the lossless switch still on. Only Debian's build, which keeps its assertions, said so.

## What is left

A dense page of prose misses the target, since its own frames are 220 kB. A page that was scrolled to is still joined by a lossless key of 500 to
600 kB. Replaying the last screenful of spine frames might halve that. Sharper text beside a film made those keys a quarter larger.

## A restarted standby

A standby that starts late in a lecture asks for a join key in place of a replay. Nothing in a join key grows with the lecture: a page keeps at most four frames,
so a key has at most nine pictures, and otherwise it is one lossless picture. A test checks that over 3,000 spine frames with no shared key. On ten clips from x264,
at a load of 45 on 32 cores, the slowest key took 824 ms to make, the largest was 1.46 MB, and the slowest took 262 ms to decode. Each key is now
[decoded before it is sent](av1-right-pixels.md), which replaced the comparison of each correction.
