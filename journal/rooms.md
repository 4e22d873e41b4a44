# Rooms

## The problem

A room's encoder needed a new address and key for every lecture, so nobody could leave one alone. With one lasting call, the timetable alone must part the classes, and nothing of one may reach another.

## Who parts them

| option | verdict |
|---|---|
| The ingest host turns the call to the next lecture at the hour. | Reasoned only. The next would wait for a key, up to 10 s with x264's default, and get all that was still on its way. |
| The same, and it keeps what came since the last key. | Not built. The encoder would read a burst of old pictures, and take the first for live. |
| The encoders' [gate](orders-and-starts.md) alone. | It closes only by a time that control has told, lets a second more through at the end, and trusts a queue only up to 10 s, and only one that it saw grow. |
| **Both.** | Chosen. The ingest host ends a lecture's copies by arrival, since nothing arrives before it is made. It starts the next one's early, and the gate holds those back. |

The early call costs the pool a decoder for each output and encoder. So it begins two key intervals and 15 s before the hour, and 5 minutes before if the interval is not known yet.

The ingest host has seen the whole call, so it measures the queue: the newest stamp's delay over the least of the last 10 minutes. What is over 1 s late and was made before the hour goes to nobody.
With no limit to that memory, a slow clock would make a room later each day. The price is that a queue which has stood for longer passes for the sender's clock.

A delay inside the sender cannot be seen at all. By default x264 holds about 2 s, which is more than the second that a lecture's own call is given. So a room's lecture skips 2.5 s, and the operator can state more.

An encoder of 0.7.0 has no gate. A room's copy has a passphrase of its own, so such an encoder gets nothing, with no word between the hosts.

## Leaks of the first version

Each picture of the tests shows its room and its number, and the tone changes at the hour. Two leaks were thought of afterwards, and both then showed. An independent test found the last two.

| case | what the next class got | cure |
|---|---|---|
| Packets are lost just before the hour. | Parts of a picture from 4 s before it, until the next key. The decoder fills a loss with what it has. | After a loss ahead of its start, an encoder waits for a key. That holds for any call on a campus. |
| One lecture is ended, and the next is booked from the same minute. | 4.2 s from before the booking, at a latency of 6 s. Its start was long past, so the gate was open. | A booking notes when it got its room, if that is after its start. |
| An ingest host restarts while a room's sender is 14 s behind. | 1.6 s from before the hour. The new call was taken to be on time. | A host keeps each room's lateness for a minute, also on its disk, and a new call starts from that. |
| A presenter pauses on the page, and the laptop sleeps. | Its own class got the room's picture and microphone, 3 s later. | The encoders show no room after a pause, until someone presents with the lecture's key. |

## Leaks of the second version

With 40 rooms, the benchmark once counted one crossing. It added pictures, sounds and captions together, sent for all rooms from one thread, and its files were lost. So that run cannot be traced. Three causes fit a count of one.

| cause | how it showed | cure |
|---|---|---|
| **The campus's time lagged.** It is the median of the hosts' clocks as their reports tell them, so it is as late as those. Every host with a quicker way to control is pulled back to it. A lecture's start has 2.5 s to spare, and its end has none. | With relays' reports 0.7 s late, the early class got the next one's pictures up to 0.4 s. | An ingest host ends a lecture by the later of that time and its own clock, if they agree within 5 s. Control takes a report that is under 2 s behind its host's earlier ones for a late one, however long that lasts. |
| **A relay looked at the time only now and then,** and took a caption for the early lecture until it next did. | Captions that were posted on the hour: 1 of 8 was taken. | Each post is judged by the instant of the end, which also allows for the lag. |
| The benchmark posted its captions one by one, from 3 s before the hour. One that it sent 2.5 s after the hour was rightly taken, and counted. | Reasoned only. | They go out together, and count only if they were answered before the hour. |

The first two tries to show the lag failed. With every host slow, each one's own round trip allowed its own clock. With the agents slow, their gates still closed on time.
The price of the first cure is that an ingest host whose clock is up to 5 s fast ends its copy as much too soon. That of the second is that a clock which is set back by under 2 s is followed only at about 1 ms a second.

| case | what a class got | cure |
|---|---|---|
| A sender that is 14 s late turns to its other output. | 10 s of the last class. | The bulletin lists each output's queue, with when it was last on time. A call that began since then starts from that queue. |
| A sender stalls for over 12.5 s around the hour. | Reasoned, and tested at the gate alone: what the ingest host passes before it sees a late stamp. | The gate doubts a room with no limit. |
| A presenter pauses and leaves, and both encoders are replaced. | The room, at once. | Encoders count the turns of pause and go. Agents and the bulletin keep the highest count, which needs no clock. |
| A presenter comes back from a pause, while the room's second output still calls. | Up to 0.5 s of the room, made in the pause, before the encoder hung up on it. A test showed it in about one run of three on a busy machine. | A room's call that has lasted through a pause shows nothing more, and is hung up on. |

| how to share a queue | verdict |
|---|---|
| Every call goes by the room's longest. | Not built. One bad link would hold back the good output too. |
| List the time of the sender's stamp 0, which holds with control down. | Not enough alone, since RTMP's calls have stamps of their own. It was [added later](#a-queue-that-control-never-heard-of). |
| Round the listed queue up, for fewer bulletins. | Dropped on paper. Each new call would add the margin again. It is listed anew only when it grows or halves. |

A new call that has in truth dropped its queue makes the next lecture late by as much, for up to 10 minutes.

## A queue that control never heard of

A sender fell 14 s behind while control was down, and then turned to its other output. The next class got 11.6 s of the last (`room_queue_test.py`).

| option | verdict |
|---|---|
| Take every call that begins in an outage to be as late as the outage is long. | Not built. After a power cut, every room's next lecture would be dark for minutes. |
| Ingest hosts tell each other. | Not built. They have no way to each other, and the one that knows may be dead. |
| **The bulletin lists one stamp of each output, with its time.** | Chosen. That stays true through an outage, and changes only with a new call or after a drift of 0.5 s. The same test now shows nothing from before 4.0 s. |

A first stamp counts as a queue if it is 2 s to 2 minutes late, and over 10 s past the listed one, since a sender that starts anew calls at about the same stamp as before.
The price is that a sender whose stamps stood still between two calls begins a lecture as much later, for 10 minutes. So does about one restart in 800 of a sender that draws its first stamp.
A queue stays unknown if it grows in an outage and the new call has new stamps, or if it begins in the call's first 10 s.

## Smaller choices

- **The key** follows from the secrets and from when it was last changed. A random one would outlast a change of secrets, but whoever had those could have read it too. Rooms are never deleted, and copies merge to the newest key, so no restore brings an old one back.
- **An open lecture keeps its room.** An ingest host that control cannot reach would go on giving it the old one.
- **A lecture's own key goes before its room.** By age, the room would always win.
- **Two bookings that a restore has doubled** both get nothing, and the fleet page is red.

## Many rooms at once

`bench/rooms/change.py` kills an ingest host and control 0.2 s before the hour. With 8 rooms on 3 cores of a busy machine, nothing crossed among 7,173 pictures, and each waiting student had a frame 3.11 to 3.19 s after the hour. With 12, which filled those cores, nothing crossed among 11,688, and that took up to 3.71 s. 2.5 s of it is the run-up.

These are single runs after the second version's cures, on 3 cores that other work shared. No picture, sound or caption crossed in any.

| rooms | pictures | live: median | live: latest |
|---|---|---|---|
| 8, of which 3 late and not timed | 9,134 | 3.41 s | 3.62 s |
| 10 | 10,746 | 3.83 s | 4.05 s |
| 12, which starved: one early recording ends 40 s short | 8,452 | 4.78 s | 5.52 s |

The encoders take three quarters of the servers' CPU, since a room has four at the hour. We guessed that 100 rooms would need about 25 idle cores.

### A hundred rooms

The first runs had three relays, on 32 vCPUs of an AMD EPYC that ran nothing else. One at a4281070 starved, and counted 7 crossings; its files are lost. One at bbc2621d took 19.5 cores, counted 6 crossings of sound, and had most lectures not live within 10 s. Its files showed two faults of the benchmark.

**No sound had crossed.** The judge counted the zero crossings of each 20 ms. Sound that had lost packets had holes of faint noise, which add just as many as the high tone has. The three finds that we looked at lie 52 to 59 s into films whose lecture ran for 70 s.
Decoded one by one, no stored packet of the 100 early lectures is the high tone. Four are clicks at full scale, after a loss, from 6 to 15 s before the hour.
The judge now measures each tone's strength, and hears 8 ms of it. Its first version took one such click for the low tone, so a tone must also be stronger than what is 200 Hz beside it. By that, none of the 200 films has the other's.
A starved run then counted two more, 22 and 14 s before the hour. After a loss the decoder had overdriven the low tone, whose fourth overtone was the high one. The high tone is now no overtone.

**The students had no seats.** A lecture has at least three relays, so each of the three carried all 200, on its first thread. Their receive buffers overflowed from the start, which made the holes. The one that all students called had CPU for 16 seats, and logged that.
The benchmark now has a relay for each 7 rooms, which takes 0.1 to 0.3 of a core. Control books lectures by the relays' links alone, so it had refused none.
We had guessed at late launches of encoders, and at their pacing. All 400 had started over a minute before the hour.

**Where the CPU goes,** just before the hour, in a run that got 25 cores:

| | cores |
|---|---|
| 400 encoders | 15.6 |
| two ingest hosts | 3.6 |
| the recorder, and its 100 copies | 1.9 |
| 14 relays, the agents and control | 2.3 |
| senders and students | 1.3 |

The encoders' profile is flat, and over a third of it is the kernel. One with no call takes 3% to 4% of a core, for about 650 wake-ups a second. Of those, 380 are libsrt's own polls of 10 ms.

**Starved, lectures begin late.** An ingest host cannot tell its own stall from a sender's queue. If that is over 1 s at the hour, it hangs up on the next lecture's encoders, which then wait for a key. No picture or sound crossed in any of these runs.

| rooms | machine | lectures with nothing after 12 s | live |
|---|---|---|---|
| 100 | 26 cores, shared at a load of over 200 | 19 | not kept |
| 100 | 32 vCPUs that lost 4 to 9 to their host | 16 | most not in 10 s |
| 70; 50 | the same, losing 14 to 15 | 34; 36 | most not in 10 s |

There, 93 and 4 captions that should have been too soon were taken. The benchmark's one process had itself been 2 s late, and in the run that timed them the last left 2.5 s after the hour, when they are rightly taken. Students and captioners now have processes of their own.

**With CPU enough, nothing crosses, and the slowest lecture is near the limit of 4 s.** These are all the runs at 7ead6cca, on one machine of 32 vCPUs of an AMD EPYC. No picture or caption crossed in any, nor any sound but the two false finds above.

| rooms; relays | killed | cores at the hour: busy; lost to the host | live: median; 90%; last, s |
|---|---|---|---|
| 50; 7 | an ingest host | 20; 4 | 3.16; 3.71; 3.76 |
| 50; 7 | control | 19; 6 | 3.19; 3.33; 3.45 |
| 50; 7, with its sound not judged | both | 19; 0 | 3.49; 3.64; 3.85 |
| 50; 7 | both | 20; 2 | 3.50; 3.88; **4.31** |
| 75; 10 | both | 26; 2 | 3.51; 3.68; **4.95** |
| 100; 14 | both | 29; 0 | **5.83; over 10** |
| 100; 14, with the two false finds | both | 23; 5 | **most over 10,** and two had nothing |

The least is 3.05 s: the run-up, the sender's 0.13 s, two SRT latencies, and the first key. Both kills together cost the median 0.3 s, which is not traced.

### On sixteen hosts

The question was whether 100 rooms hold once no server lacks CPU. **They do not, because of a bug that is still open.** `bench/rooms/spread.py` ran twice at 6ba4ca33, on 16 hosts of 8 vCPUs with 14 relays. The first host took 7 cores, and no other over 4.

| killed | pictures | crossed | live: least; median; 90%, s |
|---|---|---|---|
| an ingest host | 97,849 | nothing | 3.13; 3.50; **over 10** |
| control | 101,135 | **6 captions** | 3.25; 3.42; **over 10** |

The early lecture took those six captions 6 to 14 ms after the hour, by the clock of the host that posted them. The hosts' clocks agree only within tens of milliseconds, which probably explains it; they were not measured.

**An ingest host stalls after the hour.** Each copy for an encoder has a UDP port of its own, and a thread of libsrt's that polls it every 10 ms. At the hour a host closes 200. In the second run, both hosts hung up on every next lecture 2.7 to 3.8 s after the hour, as they do for a queue of over 1 s, and called again.
A loop that only binds and closes sockets shows the stall, with libsrt 1.5.1. It begins about 1.5 s later, probably as libsrt ends those threads one by one under its global lock.

| sockets closed | the longest wait of a call on another socket |
|---|---|
| 100, each with its own port | 0.74 s |
| 200 | 1.49 s |
| 200 on one port | 0.004 s |

So 50 rooms stay under the second that counts as a queue, and about 67 reach it. By reasoning, any other lecture that calls that host by SRT stands still as long.
Each next lecture then waits for a key. In the first run, just the 30 rooms with a key every 5, 7 or 10 s had their first picture after 5.5 to 11 s. **The other 70 were on time by luck:** the benchmark's clips begin 70 s before the hour, so all other intervals have a key 2 s after it. The clips should begin at different times.
The first run of 100 rooms on three relays has the same hang-ups 3 s after the hour. We had put them down to the lack of CPU.

| cure | verdict |
|---|---|
| Bind all of a host's copies to one port. | Not built. It would also save 800 threads. But an encoder's door knows a caller by its address, and a copy may be dialled again beside itself. |
| Close them one at a time, about ten a second. | Not built. It is the smaller change. |

## Next

- Cure [the ingest host's stall](#on-sixteen-hosts), and run `spread.py` again.
- A recording's sound can be far too loud for a moment after lost packets. Its decoder should be told of the loss.
- Control should count a relay's lectures when it books.
- An encoder that has had a call since it was on time knows its queue, so the ingest host need not hang up on that one.
- A lecture that follows one of its own stream opens only at the other's end, so it needs control and waits for a key.
- The fleet page knows that sound arrives, and not how loud it is. That needs a decoder between lectures.
