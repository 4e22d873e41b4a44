# Watching late, and listening only

**The problem.** At a round trip of 600 ms the picture was a slide show that trailed its sound by 2.3 s ([the earlier cure](long-links.md)). At 1 Mbit/s a real lecture's picture trailed by up to 12 s.
The aim was a live picture on such links, by a light rendition. That was not built. What was built puts sound and picture in step, and pays with delay.

## Options

Under the gate a spine step of 400 ms takes a round trip. At 600 ms no delay can hide that, since the loss adds up.

| option | verdict |
|---|---|
| A 720p rendition with its own spine | The only way to be live there. It touches the encoder, the key fence, the cache, the membership and the checker. [Not built](#what-remains). |
| Longer steps for all while a far viewer watches | One student's link would then cost everyone bytes. Reasoned. |
| Only delay the sound | A third of the steps never arrive, so the picture still stands for 0.8 s before each key. Reasoned. |
| **Play both late, and let the runs from each key overlap** | Built. Such a viewer already caused most of those keys. |

Each join key starts a run of about five steps. The viewer keeps its queue when a key comes, and the relay goes on with the old run beside the new one.
The last leaf of a run arrives about 4.4 s late: 1 s for the key, 1.25 s that the steps lose, and 2.1 s for the four levels inside a step. Relays keep inner frames for 4.5 s, so 600 ms just fits, and 800 ms gives 25 to 29 frames a second.
Frames are still decoded in the order of their ids, so any subset that holds its own references reads the right slots. In Chromium, each of 666 such pictures equalled a loss-free decode.

A thin link needs no keys. It gets a few seconds in hand, and its spine goes before inner frames.

## Who is shifted

This was the hard part. A covered viewer who is shifted by mistake breaks the promise of one second. We played some 200 saved scenarios with both builds, and printed why each shift began.

| rule | what went wrong |
|---|---|
| far, from the first echo of over 270 ms | On TCP, or behind a key's own queue, near viewers' first echoes took up to 2 s. |
| far, from a slow handshake and a slow welcome | One fault can delay both. Dropped, though at 800 ms the first picture now stands for 3.3 s. |
| **far, if the handshake and the echo agree within an eighth, or after 3 s of slow echoes** | Kept. |
| the shift follows the least round trip at once | Jitter is multiplied by 5 to 15, and the sound skipped up to 630 ms. It now glides. |
| thin, from one slow key, with the shift set by that key | 8 s behind at 1 Mbit/s, where 4 s do. |
| thin, from one slow key, catching up unseen | The best for thin links: a skew p99 of 110 ms on a light synthetic lecture. But a dip or TCP makes any key slow, and a small stream never proves the link quick again. |
| **thin, if it is still out of step after 8 s** | Kept. The same lecture has a skew p99 of 3 s, and the sound pauses once. |

With the kept rules, each scenario whose output still differed has an uncovered link. `lecture-fifth`, `dips`, `bufferbloat` and the shared links printed the same as before even under the looser rules.

## Figures

`far-and-thin.json` in `trial`, seed 4901, with live AV1 of `bench/av1/make_lecture.py --seed 49 --x264-params me=umh:merange=64`, on 8 vCPUs of a busy Zen 5 VM. It has 50 covered viewers and 12 on each of these links.
Each cell is before, after and the aim, from one run of each build. The later build has other changes too. All twelve checks held in both.

| link | lowest frame rate | age p99, s | holes a minute | longest gap, ms | skew p99, ms |
|---|---|---|---|---|---|
| 300 ms | 28.9, **29.9**, 29 | 0.95, 1.6, 0.8 | 0, 0.25, 0.1 | 226, **481**, 500 | 103, **55**, 200 |
| 600 ms | 11.2, **29.9**, 28 | 3.0, 4.9, 1.5 | 0.15, **0.42**, 0.5 | 734, **101**, 500 | 1,952, **49**, 200 |
| 1 Mbit/s | 18.7, 17.8, 28 | 12.5, 16.3, 1 | 0.1, 1.45, 0.1 | 7,932, 5,999, 500 | 11,993, 4,866, 200 |
| 0.5 Mbit/s | 2.7, 7.6, 14 | 39, 46, 2.5 | 1.44, 1.32, 0.5 | 17,702, 22,877 | 38,273, 26,116 |

Bold figures meet their aim. Covered viewers had no freeze, the same median age, and a longest gap of 96 ms in both.

- **At 600 ms** the cure costs 1.96 Mbit/s in place of 0.76, and a join of 5.8 s in place of 3.1. The encoder made 52 keys in place of 27.
- **At 300 ms the shift is a poor trade on this lecture.** We set the threshold on the heavier synthetic stream, where it takes 26.5 frames a second to 30, and the skew from 379 ms to 57. A threshold of 320 ms is probably better, and was not run.
- **At 1 Mbit/s** the skew's p90 fell from 4,366 ms to 381, but the median age rose from 0.3 s to 7.2. The longest holes are the pauses in which the shift grows.

Two more copies of each packet of sound, past 400 ms, came with the glide. Together they took 1.27 holes a minute at 600 ms to 0.21 in `sim`. The spine's precedence was not measured by itself.

## Sound only

The viewer withdraws its confirmations and sets a flag. So the rules that exist already take it out of the membership, and give it a key when it returns. It is sent no piece, and Chromium received 22 to 25 MB an hour.
Its relay must not judge its own link by such a seat. The idle notices and reports keep their usual pace, and could be thinned.

## What remains

**The light rendition.** None of this was tried.

1. Make it a second trunk of the lecture, with an id of its own. Cache, gate, membership and common frame then need no change.
2. Give the leader a second `Producer` on a scaled source, with a flat spine of 1 s. Both use one `KeyFence`, and the light one takes a turn only when no full key is wanted.
3. Reports say whether anyone wants it. It starts, and restarts after a takeover, from its own key, so the standby need not follow it.
4. The viewer fetches it beside the full stream, and changes decoder at a capture that both have. `TimeShift` already knows who needs it. The way back needs a probe of the link.
5. The checker must count two trunks as one lecture for keys and gaps.

**The rate controller** still does not remember a thin link's speed. **A link that turns thin or far in mid-visit** is never shifted, since we found no rule that tells it from a fault.
