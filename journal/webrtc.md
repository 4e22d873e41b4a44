# Beside WebRTC

This entry compares Holdfast with Janus, a WebRTC server, using Chromium as the viewer and 8% loss each way. It was measured with [an earlier release](baseline.md), at a cap of 8 Mbit/s. At the same delay of about 0.3 s, Holdfast did not freeze in six one-minute samples, and Janus
froze 9 to 26 times in each. Janus was at its best with a buffer of 500 ms, and then froze 14 times in six minutes. Holdfast froze at none of its settings.

Holdfast pays for that in bytes. It sent 38% more on a short link and 53% more on a long one, which misses our target of 10%. Janus with the browser's default buffer has the lowest median delay, but was
frozen for over a third of the time.

![Frozen time against delay](webrtc.svg)

## Steady loss

8% of packets are lost each way. Each row is three samples of 60 s, and none is left out. Holdfast's rows name its `playout_ms`, of which 240 is the default. Neither system sent a key frame.

| round trip | system | freezes | frozen, s | worst gap, ms | delay p50, ms | delay p99, ms | frames a second | Mbit/s received |
|---|---|---|---|---|---|---|---|---|
| 20 ms | Holdfast, 64 ms | 0, 0, 0 | 0.0, 0.0, 0.0 | 101 | 116-126 | 149-160 | 29.3-29.4 | 4.61-4.62 |
| 20 ms | Janus, default buffer | 76, 83, 86 | 22.2, 23.7, 25.0 | 683 | 70-103 | 486-504 | 19.3-19.4 | 3.35 |
| 20 ms | Holdfast, 240 ms | 0, 0, 0 | 0.0, 0.0, 0.0 | 51 | 266-268 | 267-270 | 30.0 | 4.61-4.63 |
| 20 ms | Janus, 250 ms buffer | 14, 14, 9 | 4.1, 4.4, 3.0 | 583 | 263-277 | 445-515 | 27.7-27.9 | 3.35 |
| 20 ms | Holdfast, 500 ms | 0, 0, 0 | 0.0, 0.0, 0.0 | 51 | 524-537 | 531-541 | 30.0 | 4.61-4.62 |
| 20 ms | Janus, 500 ms buffer | 1, 1, 2 | 0.3, 0.2, 0.5 | 233 | 513-522 | 529-540 | 29.8 | 3.35 |
| 100 ms | Holdfast, 64 ms | 0, 0, 0 | 0.0, 0.0, 0.0 | 101 | 301-312 | 335-346 | 29.4-29.5 | 5.11-5.12 |
| 100 ms | Janus, default buffer | 80, 88, 74 | 23.7, 25.3, 20.9 | 533 | 167-197 | 567-596 | 12.9-19.4 | 3.35 |
| 100 ms | Holdfast, 240 ms | 0, 0, 0 | 0.0, 0.0, 0.0 | 101 | 299-308 | 332-342 | 29.4-29.6 | 5.12-5.13 |
| 100 ms | Janus, 250 ms buffer | 24, 20, 26 | 7.4, 5.7, 8.1 | 550 | 285-311 | 504-611 | 20.3-25.7 | 3.35 |
| 100 ms | Holdfast, 500 ms | 0, 0, 0 | 0.0, 0.0, 0.0 | 51 | 522-534 | 529-540 | 30.0 | 5.11-5.13 |
| 100 ms | Janus, 500 ms buffer | 2, 7, 1 | 0.8, 2.4, 0.2 | 867 | 552-560 | 577-709 | 29.0-29.6 | 3.35 |

On the long link a setting of 64 ms gains nothing, because the player needs about three round trips to repair that much loss.

### Why it takes more bytes

Janus forwards one chain of deltas, and resends what is lost. Holdfast may send a frame only once the viewer has confirmed its reference, so most frames
[predict from further back](../docs/architecture.md#one-frame-down), and are larger. That is most of the difference. The rest is parity, which saves the round trip that a resend takes.

## An outage of 1 s, six times a minute

| round trip, loss | system | freezes | frozen, s | worst gap, ms | delay p50, ms | delay p99, ms | frames a second | key frames |
|---|---|---|---|---|---|---|---|---|
| 20 ms, 0.1% | Holdfast, 240 ms | 6, 6, 6 | 4.6, 4.8, 4.7 | 817 | 264-272 | 663-988 | 28.0-28.2 | 0, 0, 0 |
| 20 ms, 0.1% | Janus, 500 ms buffer | 8, 6, 7 | 15.3, 6.6, 25.1 | 5,566 | 501-522 | 534-1,457 | 19.2-27.8 | 2, 0, 6 |
| 100 ms, 2% | Holdfast, 240 ms | 6, 6, 6 | 5.7, 5.5, 5.7 | 983 | 303-312 | 913-1,253 | 26.2-26.3 | 0, 0, 0 |
| 100 ms, 2% | Janus, 500 ms buffer | 10, 9, 7 | 27.6, 25.1, 22.6 | 8,700 | 547-572 | 564-1,272 | 14.4-18.8 | 8, 9, 6 |

Each outage is longer than the delay, so it is one freeze at least. Holdfast showed its next picture 65 to 97 ms after the outage ended on the short link, and 151 to 247 ms after it on the long one.
The first pictures after an outage are a replay on the way to the live edge, which is what the p99 delay shows.

## Method

- **Machine.** It was a VM with 32 vCPUs of AMD EPYC, Debian 12 and no GPU. **Other work shared it, at a load average of 20 to 48**, so an idle machine may show less delay for both systems.
  Holdfast and Janus took turns, three times for each setting. Each case had its own source, link and headless Chromium 156.
- **Link.** Half the round trip each way, independent loss of UDP packets each way, and no bottleneck. Holdfast ran through
  `holdfast lossy-link`, and Janus through a TUN device with the same model. The outage drops everything, both ways.
- **Janus** is Debian's 1.1.2, with its streaming plugin, NACK and RTX, and `min_nack_queue` raised to 2,000 ms. It has no
  FEC, and one server carried all the streams of a turn. The buffer is the page's `jitterBufferTarget`. The stream is VP8 at 2560x1440 and 30 frames a second: still text and a
  video window, with 3.27 Mbit/s of deltas and a 581 kB key frame, made on request. Its scripts are not part of this project.
- **Holdfast** had an encoder and two relays for each case, so that the viewer had a spare. It streams the synthetic codec with those same sizes.
  A frame with an older reference costs a fifth of each change in between, on top. The page draws its test card where Janus's viewer decodes VP8.
- **A freeze** is a gap between displayed frames of at least 3 times the mean of the last 30, and at least 150 ms more than it.
  For Janus it is Chromium's own `freezeCount`. For Holdfast the same rule is applied to the display refreshes that had a new picture.
- **Delay** ends at the expected display time, one refresh after the picture is drawn. Holdfast's starts at capture, and
  **includes the modelled encode time**. Janus's starts when a ready-made frame is sent, and includes none.
- **Mbit/s** is what reached the browser, with repairs, and without UDP, QUIC or SRTP overhead.

```sh
npm --prefix web ci
node bench/browser/freezes.mjs 20:8 100:8 20:0.1:1000 100:2:1000    # round trip : loss : outage
node bench/browser/freezes.mjs --playout-ms 500 20:8 100:8
node bench/browser/plot.mjs < bench/browser/webrtc.jsonl > journal/webrtc.svg
```

`bench/browser/webrtc.jsonl` holds all 48 samples, each with the load at its end.
