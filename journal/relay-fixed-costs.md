# The relay's fixed costs

## Sound that rides

A viewer answers a batch at its last frame, before it has read the sound behind that. So it told of that sound only with the next batch, and the relay had sent it again by then. The relay now waits 45 ms longer.
These are `sim`, with 200 viewers of the lecture's links on four relays, and a real lecture's sizes.

| | sends for a viewer-second | of which sound alone |
|---|---|---|
| 0.7.0 | 38.6 | 16.2 |
| 50 ms in hand, in place of 120 | 34.2 | 11.8 |
| and the longer wait | 31.9 | 9.5 |
| and sound before a small batch, in place of behind it | 31.8 | |
| **80 ms in hand, the longer wait, and neither behind a queue** | 32.9 | |

Nearly all that is left goes to the fifth of the viewers whose links are lossy or far, and have no time to wait.

| holes in sound a minute | seeds | before | with 50 ms and the wait | as built |
|---|---|---|---|---|
| `shared-lecture` | 20 | 0.196 | 0.219 | 0.214 |
| `outages`, at half its size | 20 | 0.78 | 0.87 | 0.81 |
| `relay-faults`, at a third | 8 | 0.030 | 0.035 | 0.023 |
| `thin-links` | 8 | 0.163 | 0.164 | not run |

Gaps, freezes and uneven time did not move.
