# A full encoder host

## The problem

A lecture was booked 2.7 cores and used about one. But a host that was short of cores gave every lecture a few frames a second, and starved encoders deposed each other.
The rule is that with one host lost, and whatever the others show, every lecture keeps 20 frames a second and whole sound, and slides keep 29. The aim was 24 lectures on 32 cores.

## What was built

Three films had 4 cores of a busy machine. The last four steps were measured only together.

| step | new frames a second |
|---|---|
| standbys rest, and films are coded at `nice` 10 | 4 to 8, with 2 to 3 takeovers |
| `nice` 5, since a frame that took a second counted as a hang | |
| a film begins in the gear that the host has cores for | |
| a standby on a busy host does not replace a leader that is only slow | |
| a film is searched for a scroll only if two blocks agree, and is copied once | 28.5, with none |

A process cannot raise its priority again, so large work has a thread of its own. Only pooled encoders give way: a lone one would give way to other programs.
One full-screen film on 4 cores, with a join every 2 s, now has 30.0 frames a second at a smaller size, and 29 in its worst second. 0.7.0 has 15.1 and 10. To check a frame beside the next one, which would keep the full size, was not built.

## How many fit

`bench/pool/full_host.py` gave the encoders 24 virtual cores of AMD EPYC, for 20 s, once each. Slides turn every 10 s. *Turns* go through slides, a full-screen film, scrolling and a film on a slide, beside a camera and all at the same moment.

| lectures on 32 cores | run as | slides | cameras | the rest | most sound lost | idle cores |
|---|---|---|---|---|---|---|
| 24 | 3 slides, 3 cameras, 12 films | 28.5 to 28.9 | 28.4 to 28.9 | 27.0 to 28.6 | 80 ms | 1.7 |
| 20 | 3 slides, 2 cameras, 10 films | 29.1 to 29.2 | 29.5 to 29.6 | 29.1 to 29.6 | 60 ms | 3.8 |
| 20 | 15 cameras | | 28.2 to 29.2 | | 20 ms | 4.0 |
| 20 | 2 slides, 13 turns | 28.9 | | 23.5 to 26.2 | 0 | 2.3 |
| **16** | 2 slides, 10 turns | 29.4 | | 27.0 to 28.4 | 0 | 6.1 |

Only 16 kept the rule, so that is what is booked. The other mixes were not run at 16.
With 24 lectures on all 32 cores, the senders, the ingest host and the relays took 4.5 of them. Films then had 16 to 20 frames a second, turns 12 to 16, cameras 15 to 23 and slides 27.7 to 29.2, and up to 4 s of sound were lost.

**What stands in the way.** Slides lose their frames at a page turn, whose few frames take 100 to 400 ms each. A turn could be painted, as in a low gear, whenever the host is busy. A camera takes 1.2 cores, of which 0.47 is decoding its input and 0.25 is dav1d's check of the whole frame.
A lone lecture on an idle host also loses up to 180 ms of sound a minute, in 0.7.0 too. The holes are at page turns, probably since the input's delay rises to fit a large packet.

## Booking

A standby counts as a twelfth of a leader, so the rounding of whole leaders matters more. Of 1,000 random pools, 16 ran out of room with half a leader to spare on each host, and 1 with three quarters on each but one.
One leader on each host, less one and a half, held on 3,000. Standbys are too cheap to be limited by cores, so their memory is counted too.

An agent does not measure how fast its cores are, and a lecture's booking does not follow its own use. Any lecture may turn to a film at any moment, so what it used before says little.
