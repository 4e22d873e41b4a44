# A network that queues, and hosts that stall

**Problem.** A campus of 100 lectures collapsed twice on real hosts with no fault. `scenarios/cases/collapse.json` repeats that in `sim`: twelve lectures' hosts stall for up to 120 ms,
and for 5 s their cards carry less than the calm traffic. [Its first reading](crowd.md#the-collapse) found what amplifies. These are the causes.

| cause | cure |
|---|---|
| A silence of 110 ms elected the standby, whose host was no better. Each election sent a replay through the same cards. | A standby takes no silence for a vote that is as short as its own recent stalls, or under four times the queue that it meets itself (`Lateness`). |
| A parent's pace had a floor of 24 Mbit/s, which twelve thin streams never reach. The queue grew to 3 s, every session ended, and all viewers needed a key. | A queue that goes on growing past 80 ms brings the pace down as far as one stream (`DeepQueue`). The first relays are fed, and feed the others. |
| Each child's probes took 2.4 Mbit/s, five times its stream. | They take no more than the stream's cap. |
| Sound was repeated every 15 ms into a queue in which no repeat could come in time. | It is not. |
| The link gauge kept the squeeze's figure for a minute. Only half as much again would disprove it, and its seats allowed no more. | A second of calm drops the figure, if the same viewers then get 15% more than it. Each further time takes four times as long. |
| Watchers who lost touch in the jam were then refused. | They get their seats back, up to as many as the relay had. |

## What each change gains

These are of seeds 1, 2 and 101, as the changes were added.

| change | new leaders from 7 s on | the encoders' longest queue, s | viewers refused |
|---|---|---|---|
| before, on seed 1 | 69 | 2.9 | 0 |
| lateness by stalls, and the pace | 16; 20; 18 | 2.1; 1.4; 1.6 | 42; 2; 194 |
| sound, the gauge and the seats | 16; 15; 26 | 0.5; 1.3; 2.1 | 0; 13; 0 |
| probes, and lateness by the relays' queues | 13; 6; 18 | 1.0; 1.1; 0.9 | 1; 0; 0 |

With the same lectures on hosts that stand still for 20 to 340 ms about every 0.4 s, and no squeeze, seed 1 went from 328 new leaders to 1, from 410 needless keys to none, and from 158 viewers left out to 24.
Those 24 are left out when the common frame is 3.3 s old, and a parent can wait no longer.

## Wrong guesses

- A floor of half a stream drained the queue sooner, but no relay then had every frame, and all of them voted for the standby.
- We first counted only the standby's queue on the way out. Most of the needless elections came while the relays' own cards queued.
- A gauge that dropped its figure after any calm would have let newcomers fill a link that is really slow. So it must carry more than the figure.
- We thought that frames were left out for the gauge's figure, and built a rule for that. They go by the stated rate, and the rule is gone.

## What is next

On seeds such as 2 the encoder's queue and the relay's together still outlast the sessions' leases. The encoder hears of its own queue only through the relay's, a second late.
All viewers then need a key, and a relay sends 1.7 times its calm rate for one second. Its own bucket should follow the gauge while its card queues, and come back by steps.
Standbys whose cards are idle are still elected in the squeeze. That may be right, but nothing keeps all of a host's lectures from moving at once.

On seeds 1, 2, 3, 4 and 101 all are live 2.4 to 4.7 s after the squeeze. The busiest relay's second is 1.09, 2.02, 1.75, 1.26 and 1.31 times the busiest calm one, and the busiest encoders' host's 1.5 to 2.3 times.
Those are with sound that rode at any number of seats. Without it seed 1 gives 1.55, so its 1.09 was luck, and the test takes the worse of seeds 1 and 2.

## A ceiling after a jam, which lost

[This patch](collapse-ceiling.patch) holds a host's bucket to 1.2 times what it sent before its link queued, for 5 s, and for up to 12 while that is used up. These are of seeds 1 to 7 and 101.

| | the busiest relay's second, over the busiest calm one | seeds under 1.3 | live, s | seeds live in 5 s |
|---|---|---|---|---|
| with none | 1.41 to 2.26 | 0 | 2.2 to 5.1 | 7 |
| with the ceiling | 0.95 to 1.59 | 7 | 2.8 to 8.1 | 4 |
| with none, and a crowd from 16 watchers | 1.23 to 2.15 | 1 | 1.4 to 4.7 | 8 |
| with a ceiling of 1.27, and such a crowd | 1.08 to 1.56 | 4 | 1.8 to 11.5 | 7 |

The surge is keys and replays for the picture, and it meets no queue: the card's longest is then under 45 ms. So the ceiling only made students wait, and we left it out.
The encoders' hosts stay at 1.1 to 3.1 times either way, since leaders move from one to the other.

## The figures of 0.8.0

This is `bench/simulated/collapse.py` at 6ba4ca33, on seeds 9500 to 9509.

| | the ten seeds | the aim | seeds that meet it |
|---|---|---|---|
| the busiest relay's second, over the busiest calm one | 1.00 to 1.76 | 1.3 | 4 |
| the same, of the encoders' hosts | 1.54 to 3.62 | 1.3 | 0 |
| all are live after the squeeze, s | 2.7 to 6.4 | 5 | 7 |
| viewers who lose a seat | 0 to 19 | 0 | 4 |

The squeeze blocks nobody, so every seed fails checks of timing. None breaks a rule of safety, other than by viewers who were left out.
