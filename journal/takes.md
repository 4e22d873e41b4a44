# Takes

## The problem

In 0.7.0 a pause crossed five clocks: the sender's, the encoder's, control's, the campus's and the recorder's. Each recorder placed it by
itself, took what came meanwhile, blanked that afterwards, and reconciled the result with its twins. A review counted 23 known issues
from that, some of them leaks. The recorder had grown from 2,063 lines to 4,852.

Three more things have the same root, which is that two recorders never hold the same bytes. Each codes its own copy (0.40 cores a lecture),
a refill goes entry by entry (12 MB/s), and a slip can be cured only by deleting the lecture. [Segments, cuts and replay](segments.md) have a file of their own.

## The rule

*The leader seals a take into each frame and packet of sound. Recorders keep what has one, and nothing else.*

The record is what the class was shown while its sign was lit. One guard stays: what a late sender made before the switch is left out,
and what it made before the pause is still kept.

| step | where | how |
|---|---|---|
| number | `steering/record_switches` | A take's number is the stamp of the booking that began it. That rises with each change and through a restore, where revisions do not. A pause has a number between two takes. |
| tell | the agent's duty, and `RecordSwitch` between encoders | The plan's revision orders the words. An agent counts on its steady clock for how long each take has been on, so a new encoder needs no date. |
| seal | `production/take_sealer` | A picture is of the take in which its sender made it, 2 s after the switch at the earliest. A frame is of that take only if its reference's picture is too. |
| confirm | `who_lacks_the_switch` | "Off" needs both encoders, and their agents' disks. Until then the sign is lit, the recorders stay and a deletion is refused. |
| keep | `core/tape` | It has no I/O and no date. Captions go by the spans that spine frames carry, on the leader's clock. |
| delete | `Pause::through` | A deletion in a pause names all takes up to that pause's number. |

A date is left for ordering epochs and for the list. It decides nothing for an entry that has a seal.

### Options

| question | chosen | the others |
|---|---|---|
| How does sound carry its take? | In Opus's padding, 7 bytes a packet or 2.8 kbit/s. | A relay of 0.7.0 drops a tag of `Sound`. Going by the frames on each side fails for a late sender, whose two tracks differ. |
| A recorder of 0.7.0 reads only one layout of that padding. | The take replaces the age. "Off" is written as an age with no bound, which that recorder drops by its own rule. | Both marks together would hide the age from it, and it would keep a late sender's private sound. |
| Is "off" a mark, or the lack of one? | A mark. | Then a hall's or an old recording's entries could not be told from private ones when a twin offers them. |
| Who gives a caption its take? | The recorder, by the leader's spans. | A line has no room for a field that old relays pass on. And a relay that is cut off, or whose source is silent, has a stale take. |
| A silent encoder has been replaced. Is "off" confirmed? | Yes, unless a relay is silent too. | An encoder that fenced itself off on losing control and its voters would lose a whole lecture in a split between two sites. |
| A sender is so late that the take does not begin. | After 5 s the lecture counts as unrecorded, for the presenter, `status` and the alert. | Calling it the recorders' fault, as 0.7.0 did, drew every other recorder in as a relief. |

## The upgrade

The order is control, the pool, and last the recorders, once no encoder of 0.7.0 is left. Relays and ingest hosts may go at any time, but show
the sign by the booking until they have.

| encoders | recorder | what is kept |
|---|---|---|
| 0.8.0 | 0.7.0 | As in 0.7.0, by control's pauses and the frames' ages. Of a late sender it loses the sound that the class got after the switch. Once upgraded, it blanks whatever is sealed as off. |
| 0.7.0 | 0.8.0 | An entry waits until control has said that recording is still on, for a minute at most. It is kept if it was made since this recorder heard that recording is on, by its own steady clock, and is no change of an earlier picture. |

At first a new recorder kept nothing from an old lecture's first pause on, and still had two leaks that 0.7.0 did not. Both came from deleting the blanking by control's list.

| leak | cure | what else I weighed |
|---|---|---|
| A restored control denies a pause, and the relays' backlog is taken. | Control's word covers the past only for a recorder that was recording the lecture before its restart. | Waiting for the other hosts to hand their bulletins back is one more timer, and fails in a longer split. Never to trust the past costs a lone recorder its restart's seconds. |
| A recorder of 0.7.0 is upgraded before it hears of a pause, or a pause is denied while a recorder is away. | A note is `unjudged` if 0.7.0 wrote it, or it has unsealed frames, or a twin's is. Control's pauses then blank what has no seal, however late they come, as in 0.7.0. | Blanking every recording so would let a wrong clock erase the first take's captions, which have no seal. |

A recorder that has lost a part for want of control calls the recording `damaged`, and reports a fault for a day, unless a twin makes up for it.

A sender that leaps from one take straight into another cost 4 s of picture, since the frame between them was of neither. It is now of the earlier, so a deletion of either takes it.

Both rows were run on real processes of both releases (`tests/finds/marshal`), which is no test in CI.

`recording_pauses`, the pauses' part of `merging`, and the ages in pictures stay for the first row, and can go in the release after 0.8.0. Until then
the agent and the recorder read from that list only whether there has been a pause, and which was the last. Old notes' pauses stay for good.

## What the simulation found

`JudgedTakes` runs two encoders, three relays, a viewer and two recorders' cores for 120 s. Agents hear of switches up to 8 s late, the sender's
delay leaps by up to 12 s, hosts stand still and restart, disks fill, power fails, and clocks come back an hour out. It judges by the encoders' own records.
The spool and the disk are models, and the library and the twins are not in it.

| seeds | what | cause |
|---|---|---|
| 1 of the first 12 | A change of a private picture was kept. | I had exempted the first take from the rule on references, since "nothing comes before it". A late sender brings it after the pause has begun. |
| 3 of 2,000 | A caption from the first 5 ms of a pause was kept. | A recorder reads the leader's clock late by the way between them. A span now ends 250 ms early for captions. |
| 1 of 2,000 | A shown picture was not played. | The test was wrong. Both leaders had sent that capture, and the other's was played. |

After that, 2,000 of 2,000 seeds kept nothing private and lost nothing that was owed. CI runs 12, and `TAKES_SEEDS=2000 build/recorder_test --gtest_filter='*JudgedTakes*'` runs all, at about a second each.
Of eight rules that were broken on purpose, the 12 seeds caught seven. The eighth, that relays keep what waits for a disk, is masked by the twin, and `TappedWithSound` has it.
A picture is owed from 4 s after a recorder could ask for its take's checkpoint.

With takes, `service/recorder` and `core/tape` had 4,807 lines, against 4,852.

A second reader found two more by reading. I had let control's "no pause so far" vouch for captions under any leader, so a restored control could put a pause's on the record. It now counts only
under a leader that does not seal. The price is a caption after which no frame ever comes. And a deletion took every unsealed entry, also what encoders of 0.7.0 sent later, so among those it goes by date.

## Where a lecture is recorded

A lecture could have four recorders at most, so it reached no disk once those were full. Lifting the cap alone would put a lecture whose copy cannot be made on every recorder.
Now each recorder reports its room, and a lecture has the two fittest: well, faulty, nearly full, or not writing. The cap counts only those with room.
With disks of 12, 20, 36 and 44 MB and two of 1 GB, 0.7.0 lost half of two lectures in 12, and now none is touched.

One lecture on eight disks of 8 MB showed that each relief filled itself with what the others had already. So one that is recording fetches nothing into its last 200 MB.
It still takes up to 30 s that the relays have.

## The six known issues

`backup-that-removes-nothing` and `ready-at-one-recorder` are closed, by [orders and one copy](segments.md).

Three cannot be closed while two promises stand: what the sender made in a pause is never kept, and what it made on the record is. The argument is the same for each.
A leader's seal follows from the bytes that it gets, when it gets them, and the switches. If two cases agree in all of these, it seals them alike. So if one must be kept and the other must not, one promise breaks.
In each row recording is turned on at T, and the two screens happen to show the same pictures in the same order.

| issue | it must be kept | it must not be | what comes in both |
|---|---|---|---|
| `freeze-taken-for-a-queue` | The sender and its stamps stood for 50 s before T. | Its link stalled for those 50 s, and since carries just its rate. | A silence of 50 s, and then stamps at their usual pace. |
| `delay-inside-the-sender` | The sender is live. | It began 10 s earlier, and holds everything for 10 s. | The same stamps from the same first packet on, since MPEG-TS and RTMP begin at any number. |
| `still-slide-after-a-pause` | A public slide stands from before T, so the sender sends nothing. | That slide was private, and was taken down before T. The sender's output has stalled since. | The slide, and then no media. SRT's keep-alives go on in both. |

Waiting does not help, since each second case can last as long as the lecture. Nor do later recorders or a second encoder, which get the same bytes.
The first and third give up public seconds, and the second keeps private ones, since otherwise nothing could ever be kept. A cut now mends the second.

The argument fails for a sender that tells its time of day, as RTCP and a playlist's dates do, if that clock is right. Holdfast does not use those, and stock senders of MPEG-TS and RTMP give none.
It also fails if the guard is dropped, and the record is simply what the class was shown while the sign was lit. Then all three close by definition, and a late sender's private seconds are kept.

A second reader, a model that wrote none of this, agreed with the three arguments and the two closures. In the first row the stall must lie before the sender's socket, since 50 s would end a call by SRT.

`restart-after-a-pause` is neither impossible nor closed. The ingest host [now tells a new encoder](bugs/v06-verger-05-handover-after-a-pause.md) how old its backlog is, which narrows it from 30 s after a pause to about 6.
It can tell that only as it dials, and a dial may last 3 s. To close it takes a dated message within the call, which an encoder of 0.7.0 would read as media.
