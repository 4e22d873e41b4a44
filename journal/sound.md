# Unbroken sound

**Problem.** In 0.3.0 each message of sound held the newest three packets, nothing was resent, and the page started each packet afresh.
Chromium had 9 holes a minute on `campus_weak`, up to 3 on a clean link, and one at every failover. The lab had no sound, so none of this
showed in any report.

## The lab's speaker

It plays a packet only if it has it 10 ms before its time, plays nothing in a stall, and skips a packet that overlaps the one before by
more than 2%. It records a packet after the fact, at the viewer's next step, so sound adds no wake-ups to a simulation. The encoder records
each packet's capture, and the checker joins the two by the packet's checksum.

The first figure, on 0.3.0's cores, was 66 holes a minute. It overstates what students heard, because that presenter moved its delay with
every frame and the old page absorbed up to 35 ms of that. So the old way is compared below at a steady delay.

## Repeats by the receiver's word

Each receiver tells its senders two things: the oldest capture that it could still play, and a bitmap of what it holds from there. One
class (`src/core/repair/sound_sender.cpp`) acts on that for viewers, relays and a new leader alike. So failover needs no rule of its own: a spare
reads the word in the viewer's hello, and a new leader reads it in the relays' receipts.

All rows are from `sim`, on the lecture and the rough day with a fifth of their viewers (a third of the small classes), seed 1. The
presenter was replaced by a constant: the delay given, plus 1.5 times the round trip beyond 60 ms. A rate of 0.01 is 8 holes in the
lecture, so small differences are noise. The options were switches in one build, and only the first row's is in the history (b9402d4).

| at 240 ms | lecture: holes a minute, all | `campus_weak` | `far` | bytes | messages of sound, a viewer and second |
|---|---|---|---|---|---|
| no sound | | | | 1.683 | 0 |
| three blind copies, as in 0.3.0 | 1.85 | 14.6 | 1.42 | 1.733 | 49 |
| by the word, each packet at once | 0.013 | 0.04 | 0.03 | 1.682 | 50 |
| bundles of two, with 160 ms in reserve | 0.019 | 0.08 | 0.03 | 1.679 | not counted |
| bundles of three, with 160 ms in reserve | 0.023 | 0.14 | 0.05 | 1.677 | 28 |
| that, with no repeat when a later packet is held | 0.100 | 0.84 | 0.03 | 1.677 | |
| that, with no repeat when the report is overdue | 0.031 | 0.23 | 0.03 | 1.677 | |
| that, with no copies in the last moments | 0.032 | 0.27 | 0 | 1.677 | |
| **bundles of three, with 120 ms and those copies in reserve** | **0.010** | **0.03** | **0** | **1.678** | **31** |

On the rough day, blind copies had 3.2 holes a minute, with 1.3 even for wired viewers, and the chosen row had 0.016. On seeds 101
and 102, which had not been looked at, the chosen row had 0.008 and 0.017 in the lecture and 0.007 twice on the rough day, and no class over 0.08.

- **Blind copies cost more and do less.** They send 3 packets for each, and the word sends 1.09. A burst on weak Wi-Fi lasts up to 100 ms,
  which is longer than three copies.
- **Bundles are for the relay's CPU**, which follows packets. A fixed reserve let the weakest links bundle, and tripled their holes. With
  the link's own loss in the reserve, they get each packet at once, and the others save 38% of all messages.
- **Sound still costs a relay a fifth more CPU.** In `trial`, 158 viewers on two relays for 45 s took 13.4 to 13.8 s without it and 15.9 to
  16.5 s with it, on a busy machine. Ending each bundle with a burst of pieces, to share its system call, gave 16.4 against 16.5 and was dropped.
  What is left to try is carrying sound inside the pieces.
- **The copies come last, not first.** A near viewer has answered by then, so only a link too long for an answer pays for them.
- Opus's own redundancy was not built. It exists only in the speech modes, covers one packet at a lower quality, and WebCodecs has no call
  to decode it.

## Holes against delay

With the fixed reserve of 160 ms, and before the leadership rules were rewritten.

| delay, ms | lecture: all | `campus_weak` | rough day: all | `campus_weak` |
|---|---|---|---|---|
| 120 | 0.43 | 3.1 | 1.47 | 4.4 |
| 160 | 0.13 | 1.07 | 0.18 | 1.08 |
| 200 | 0.034 | 0.23 | 0.048 | 0.24 |
| 240 | 0.023 | 0.14 | 0.034 | 0.15 |
| 300 | 0.011 | 0 | 0.007 | 0 |

The targets are 0.05 and 0.5. 200 ms only just meets them, so the default is 240.

In all those runs sound played 30 ms behind the picture's point, which gives a repeat more time. With the real presenter, a browser 100 ms
away is at 270 ms and not the constant's 300, and 25 faults cost Chromium 5 holes and Firefox 4, nearly all of one packet. At 50 ms behind they
cost 1 and 2. The machine's load also fell between the two, from about 65 to 30, so not all of that gain is the 20 ms. Skew's p99 in `sim` went from 29 to
49 ms. With the real presenter and 50 ms, the fresh seed 104 had 0.006 holes a minute in the lecture and 0.009 on the rough day, and no class
over 0.07.

## A takeover

The standby keeps its last 500 ms. The clock that it inherits is a little off, so a packet could get the number
of the one before it, and everyone would lose 20 ms. Relays therefore name a packet's start in their word, and the new leader moves its
packets onto those starts. That holds while the clock is within 10 ms. With encoders 30 ms from the relays it was not, and takeovers had holes, until the standby
added its round trip to the relays' readings. Two encoders at very different distances can still skip or repeat a packet.

## A very long link

With the picture 750 ms behind, one lost packet silenced a viewer for up to 22 s. The buffer holds 640 ms, so the packet that it waited to
play was always pushed out first. Sound now plays at most 600 ms behind the source's clock.

## The page

- **Buffers, not an AudioWorklet.** A worklet needs a secure page, and a relay may serve plain HTTP. The core hands each packet over as soon
  as it is in order, so about 200 ms wait in the audio thread, and a page that is busy with a slide flip loses nothing.
- **Concealment is Opus's own.** WebCodecs has no call for it, but a packet of only its first byte means the same to libopus.
- **Each buffer ends in a fade of 4 ms**, which the next one overlaps and undoes. So sound that stops for any reason stops with no click.
  Through outages of 100 to 800 ms, the largest step in a steady tone was 1.0 to 1.3 times the tone's own.
- **Drift is resampled away**, by at most 2%. Changing the delay only in pauses of speech would fail on music and in a noisy hall, and was
  not built. The encoder does the same for its input: it used to step at 30 ms, which at 100 ppm is a hole for everyone every 5 minutes.
- **A wrong guess.** Chromium lost 1 to 3.5 s just after its sound began, and the sound server was blamed first. The cause was a first
  `getOutputTimestamp()` with its context time set and its performance time still zero, which put three packets 1.8 s ahead.
- **Firefox's holes under `faults.mjs` were the benchmark's.** With every picture hashed on the page, most faults had a hole of up to 620 ms, and so did
  the time with no fault. A stale context clock was blamed, and filtering it changed nothing. Without the hashing, 25 faults had 3 holes.
  Sound does pass through the page's thread, so a page that stays blocked still breaks it.

## WebSocket

TCP resends by itself, so nothing is repeated. `sim` showed 0 to 0.3 holes a minute at 2% loss. Real TCP at 20 ms had a hole of 209 to
246 ms at each of the first two slide flips, in both runs: sound waited behind up to 64 kB of pieces in the relay, or was dropped with
them. It now overtakes them, and three runs had three holes in all, of 20 to 60 ms. Lowering the kernel's own queue from 16 to 4 kB left
three holes too, and was not kept. Chromium still had about one hole a minute there, until the presenter gave WebSocket a round
trip and 80 ms more. The simulator's TCP has no such overtaking.
