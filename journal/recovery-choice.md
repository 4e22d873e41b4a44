# Choosing how a viewer recovers

**Problem.** The feed decided on keys through about ten booleans and 19 durations, and three of its rules could be switched off with no test failing.
Two wrong answers were laid at its door: keys that nobody was owed, and gaps after a bloated uplink.

**Choice.** One pure function (`src/relay/recovery.cpp`) estimates the time to reach live by replay, an anchor, the cached key or the next key. It takes the
cheapest that is quick enough, and otherwise one that is much quicker. Around it are three rules, each from a promise:

- A key is owed only to a viewer with no picture, or one that has *lost* 3 s since its best. So a joiner that is still catching up is never sent a second.
- The key that earns membership is a separate job. It is any cached key that the viewer has already passed, so its picture is never used, and the encoder makes nothing for it.
- A link that can never keep up uses the keys that others cause. Our first version let it ask, and one geostationary viewer broke check 9 thirteen times.

**A wrong guess.** We expected the second keys in a full fleet to come from this logic. All six that we traced on 0.2.0 were a viewer that took one relay's refusal
while its hello to another was still under way. The cure was in the viewer.

## A bloated uplink

With 2.6 s of delay on the way up, 0.2.0 sent one spine frame every 2.6 s, and showed pictures up to 26 s old. When the bloat falls faster than a second each second, the queue
outlasts the fault. A picture that came just after the fault's end was then followed by 560 ms with nothing, which check 5 counts.

No schedule of occasional pictures avoids this. Neither side can see that the fault has ended, and whichever picture comes last before the hole is exposed. Either pictures come
under 500 ms apart, which the gate forbids at that round trip, or none comes. So a relay sends nothing to a viewer whose answers are over 2.2 s old, and decides afresh when they
return. In the same way a viewer shows nothing that comes through a downlink that is 1.9 s late.

| `cases/backup-upload.json` | violations of check 5 |
|---|---|
| 0.2.0, seed 1 | 1 |
| send nothing, but keep the frame that was waiting (seeds 1 and 2) | 7, 25 |
| and hide old pictures for 2 s after a long freeze | 2, 3 |
| **send nothing, and drop what was waiting** | 0 on seeds 1 to 8 |

The frame that was waiting was up to 30 s old. It was shown, the cache had by then dropped the next, and the viewer waited for a key. So a replay now starts only where it can reach live:
not from the oldest 5 s of the cache, nor from before a hole in it.

**What it costs, and what is left.** A student whose uplink is over 2.2 s late sees a still picture until it clears, and if it never does, check 6 fails. Short, steep bloats on far links still
break check 5: 2 or 3 times in a run of hundreds with up to 3 s of delay for 1 to 7 s, against 5 for 0.2.0. Curing those would mean sending nothing from about 0.8 s.

## A spare on a full link

A viewer also turns to its spare when its own link has dipped. With 2 s of queue, the spare's fresh sender then added its own frames and probes, and took the queue for the path's delay.

| `deep-queues.json`, seeds 1 to 6 | violations of check 5 |
|---|---|
| 0.2.0, which had no spare | 4 |
| a spare that sends at once (four seeds only) | 61 |
| a spare that stops while its round trip is 120 ms over the hello's, and probes slowly until it is answered | 25 |
| and sends only 24 kB before the first answer | 7 |
| and nothing, if the hello shows that the viewer hears its relay late | 3 |

We first blamed the new floor under the rate; switching it off changed nothing. The rows after the first also spaced out the probes of near links after a long silence. That lengthened the gaps
after outages and broke check 5 there once, so it is gone, and 5 violations in eight seeds remain where there were 3.
