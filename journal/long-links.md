# A picture that cannot keep up skips to the present

[A time shift](time-shift.md) has since put such a picture in step with its sound.

**The problem.** At a round trip of 600 ms the speech ran up to 14 s ahead of its slide. Each spine step of 400 ms waits a round trip at the gate, so the picture loses a third of a second each second.
Such a viewer was allowed only the keys that others caused, and in mid-lecture there are none.

| option | verdict |
|---|---|
| Hold the sound back with the picture | It would have to stop for a third of the time. Not built. |
| Anchors from a common frame that waits for that viewer | One in every three spine frames would be an anchor, which every viewer pays for. Reasoned. |
| A rendition of its own, with longer steps | It is the full cure, and a feature of its own. |
| **Join keys, once it is 1.5 s behind** | Only that viewer is sent them. |

The rule holds where the least round trip that a seat has ever had is over three quarters of a spine step. At first it was the recent least, which an uplink that is jammed for 10 s also raises. A near link that is too thin still asks for no key: it would take longer to fetch than it saves, and on a shared radio others would pay.

Two viewers on each link, in `sim` with the stream of `satellite.json` and sound, seed 1. The figures are the skew's 99th percentile in ms, by how far behind a viewer must be to be sent a key.

| link | never | 2.5 s | 1.5 s | 0.8 s | bytes over a chain, never and 1.5 s |
|---|---|---|---|---|---|
| 330 ms | 498 | 498 | 498 | 498 | 1.67, 1.66 |
| 400 ms | 1,896 | 1,749 | 1,438 | 1,438 | 1.14, 1.21 |
| 600 ms | 14,254 | 2,294 | 2,220 | 2,220 | 0.65, 1.81 |
| 800 ms | 24,445 | 2,961 | 3,080 | 3,080 | 0.60, 1.95 |
| 600 ms and 2 Mbit/s | 28,803 | 14,893 | 12,911 | 12,911 | 1.07, 2.13 |

**Cost.** While such a viewer watches, the encoder makes a join key about every 2.4 s: 29 in that run, against 4. Each goes to every relay. A wired viewer in the same runs had the same frame rate, gaps, delay and bytes.
So `satellite.json` can no longer demand a time with no keys. A test still demands that of the same scenario with a near link of 2 Mbit/s in place of the long one. At 1 Mbit/s a viewer falls out of the cache and causes keys, as it did before.
