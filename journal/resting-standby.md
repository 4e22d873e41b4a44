# A standby that rests

## The problem

A standby decoded and compared its whole input: 0.35 cores on a lecture, 0.55 beside a camera and 0.73 on a film. H.264 at 20 Mbit/s takes 0.47 cores whatever it shows, and skipping its loop filter saves nothing, since the time is in reading the bits.

## The design

| question | choice | why |
|---|---|---|
| What is kept? | The track's own queue of packets. | A key makes all before it needless, so most are never decoded. |
| Which keys count? | An IDR picture with its headers. | FFmpeg also marks the start of a gradual refresh, and going on from that would show blocks of an old picture. |
| How much may be owed? | 70 ms, by a guess from pixels and bytes that is scaled by what decoding has taken. | See below. |
| And on a full host? | Everything since the last key. | 24 standbys of films would take 11 cores. A takeover there can take a second, which is reasoned and was seen once, on a busy machine: 970 ms. |
| How is that known? | The idle time of the process's own cores, and what is left of its quota. | An idle-priority thread would hold the decoder at a takeover, and a quota ignores priorities. |
| When does it wake? | When most relays need a leader. | An earlier sign would gain some 25 ms. But on a full host it would wake every standby at each hiccup. Not built. |
| What of the unsent captures? | The track gives the capturer its past pictures, which go by the usual rule in their own time. | The producer needs no change. |
| And the sound? | It is coded all the time, with less effort. | That path stays as it was, and it is 0.025 cores. |
| A second output? | It rests while it is off the air, in the leader too. | A room would otherwise decode four times. Its saving is not measured. |

Files do not rest, since they keep step by what they have shown. A sender whose keys are over 3 s apart, as the page's are, is decoded and only not compared.

## Figures

These are from `bench/pool/` on idle virtual cores of AMD EPYC, with new clips, one run each. The last column had other clips than the first two.

| | 0.7.0 | owing 100 ms | 70 ms, as built |
|---|---|---|---|
| cores of a leader and its standby: a lecture | 0.77 + 0.35 | 0.85 together | 0.72 + 0.15 |
| beside a camera | 1.09 + 0.55 | 1.01 + 0.32 | 1.04 + 0.34 |
| a standby on a full host | | | 0.07 to 0.16 |
| the gap over 8 kills, median; worst, ms: a lecture | 59; 136 | 95; 96 | 81; 153 |
| slides | 37; 57 | 49; 96 | 65; 100 |
| beside a camera | 48; 74 | 157; 286 | 92; 163 |
| a film | | | 105; 207 |
| the most sound that a kill lost, ms | 80 | 80 | 100 |

So a pair takes 0.78 and 0.84 of what it did, where the aim was 0.72 and 0.75. The leader is nearly unchanged, and is most of what is left.

## Wrong guesses

- A standby at first stayed awake until it knew of a picture. So all were awake while their leaders made their first keys, which is when a host is busiest.
- A track that was catching up showed a picture every 100 ms however old it was, as a slow decoder does. The capturer then gave it a later time.
- With the leader alive beyond a split, a student who changes sides can see a picture or two again. The new leader codes what its own relays never had.
