# K17: nobody is refused when the last encoder is lost for good (no fix is possible)

**Found by** the fault search, in 19 of 2,000 seeds.

**The conflict.** Take one scenario with `refusals: none`, and cut its only encoder off at time T. In run A the cut never ends. In run B it ends at T + 6 s.

1. Until T + 6 s, every server and viewer has the same inputs in both runs, so it does the same.
2. In A, check 6 demands a picture or a refusal by T + J + 1.5 s, which is about T + 4.1 s on a near link. No frame is made after T, and the frames before it have been shown. So it demands a refusal.
3. In B, check 7 forbids any refusal.

So one of the two runs fails, whatever the system does. It could pass both only by knowing the scenario's `refusals`, which is no input of a real fleet.

A second reader could not refute this for viewers that were watching. It does not cover the `join.late` failures of those who ask after the loss. And `no-route.json` allows refusals, so that file is not itself run A.

**Joiners.** We have since played both runs for one who asks after the loss. Run A is `no-route.json`. Run B is that file with a cut of 12 s and `refusals: none`, and the two are the same until that cut ends.

| a joiner at a relay with no stream | run A | run B |
|---|---|---|
| waits in its seat | `join.late` | holds |
| is refused after 3.9 s, as a prototype did | no `join.late` | `join.refusals` |

So for joiners, two rules of check 7 conflict. Of 62 searched seeds with a late join, that prototype made 7 pass. It was not kept, since it takes the seat of a student who has been told the reason already.

**The choice.** The viewer keeps its seat and is not refused, so that it has a picture as soon as there is one. A prototype that refused after 3.3 s cured 18 of those 19 seeds, and raised the failures in 1,000 fresh seeds from 91 to 227.

**What the student sees.** The page does not wait for a refusal. Its relay says that nothing comes from the encoder, and the page says that the broadcast has stopped on the lecture's side.

**Test.** `played.no-route`, marked `no-refusal`.
