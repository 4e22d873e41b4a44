# A delay of 2.8 s after a late standby took over

## The report

A browser presented 2560x1440, stood still for 10 s and moved again. A standby was started during the stillness, and the leader was killed 6 s after it. Four seconds later the delay from screen to screen was
2.8 s by WebCodecs over TCP and 2.9 s through MediaMTX, once each, on busy cores. The standby was suspected.

## What was tried

All runs were on a machine of 32 cores with a load of about 75.

| run | result |
|---|---|
| `ffmpeg` sends 1440p at 20 Mbit/s to both, and the standby starts early, late, or late and pinned to one core (0.5.0, one run each) | A capture was 83 to 147 ms old, by the median of each second, before and after the takeover. So neither a late start nor a slow decoder did it. |
| WebCodecs over TCP, three runs | 0.8 to 1.3 s for 12 s after the kill, of which the browser's encoder took 0.4 s where that was read. In two, the standby had taken the lead before the kill. **Not reproduced.** |
| WHIP to MediaMTX, pulled by RTSP, five runs | 3.1 to 5.2 s in three, to the end of the run. One began so and recovered, and one stayed under 1.1 s. **Reproduced.** |

## The cause, through the gateway

A trace of each RTP packet showed only key frames after the stillness. Each had 307 kB and took 2.0 s to arrive, and the next followed at once. The gateway asks for a key every 2 s, and the browser was sending about
1.2 Mbit/s, so keys filled its rate. Each was whole 2.8 to 2.9 s after its timestamp, by the sound's clock. **The leader, before it was killed, read them just as late: 2.7 s.** The takeover only happened to come then.

So the delay is made before the encoder, and no change here can remove it. The encoder does right to leave the sound live, and not to delay it to match.

## Wrong guesses

- That the decoder had fallen behind. Its queue was empty.
- That the parser held each key until the next, as it did before it knew RTP's marker. The marker was seen on each, and the next key's first packet came within 50 ms.

The same runs show the marker at work with a real browser. The last picture before the stillness was flushed in both runs that traced it. In one the slide was shown. In the other the last picture that came was of the slide before,
so the browser, which sent 13 of 30 frames a second, had probably dropped it.
