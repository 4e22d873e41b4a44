# A source with one address, and two encoders

## The problem

A standby can take over only while a source reaches it, and OBS sends to one address. The manual of 0.3.0 had the instructor run an FFmpeg command
that copied the stream to both. FFmpeg exits when its caller does, so after OBS was stopped and started the lecture stayed paused.

## Options

Only the last was built.

| way | for | against |
|---|---|---|
| a loop around FFmpeg, or a `holdfast` command, on the instructor's machine | no new machine can fail | it is one more thing to start before each lecture, and Holdfast does not run on Windows or macOS |
| the encoder that is called copies to the other | no setting at all | the copy dies with the very encoder that the standby is there to replace, so "the standby is ready" would be false. It also needs rules for loops, and for a direct caller against a copy |
| the encoders call OBS | no copy | the instructor's machine must take calls, and FFmpeg's listener takes one |
| **a relay takes the call, and calls each encoder** | either encoder may die; encoders do not change, and see just what a direct call shows them | that relay's death stops the source; one more SRT latency |

Any single address is a single point of failure, so the choice is only where to put it. A relay does far less work than an encoder, and can be placed by the hall.

The relay copies SRT messages without reading them. Each encoder has a thread and a queue of 500 ms, so a dead one holds up nothing, and a live one gets the
presenter's first key frame although its call opens a moment later. The calls end with the presenter's, so an encoder needs no new rule for a stream whose timestamps start again.
Calling the encoders before a presenter comes would save that queue, but an idle call would be a rival to a presenter who calls another relay.

## Measured

`bench/standby/source_paths.py --way relay` kills the leader under 12 viewers. With the cores of 0.3.0 and a load of over 50 on 32 vCPUs, seven of eight runs had a longest gap of 116 to 213 ms, and no key.

The first run had a gap of 6.9 s, and failed check 2 for 3,840 displayed frames. The script kept neither logs nor records, so it was not traced. Three runs with no second encoder
gave 7.0 to 7.1 s, so the standby had probably not started: the script picks UDP ports by trying TCP. Those runs held check 2, so that part is unexplained.
The script now stops if a server exits by itself. With the new rule for who leads, eight of eight runs had 131 to 180 ms, and held check 2.

## Gaps by where the source sends

| where the source sends | students' longest gap when the leader is killed |
|---|---|
| to a relay, which copies it to both | 0.1 s |
| to one encoder, and to the other once it notices the failure | 7.8 s |
| only to the first encoder, which restarts after 1 s | 8.1 s, or for good if its host is lost |

SRT takes 5 s to notice a dead peer. Each figure is one run of `bench/standby/source_paths.py`, on loopback on a busy VM with 32 vCPUs of AMD EPYC.
