# Takes

## The problem

In 0.7.0 a pause crossed five clocks: the sender's, the encoder's, control's, the campus's and the recorder's. Each recorder placed it by
itself, took what came meanwhile, blanked that afterwards, and reconciled the result with its twins. A review counted 23 known issues
from that, some of them leaks. The recorder had grown from 2,063 lines to 4,852.

Three more things have the same root, which is that two recorders never hold the same bytes. Each codes its own copy (0.40 cores a lecture),
a refill goes entry by entry (12 MB/s), and a slip can be cured only by deleting the lecture. This file has the design for all of that.
**Takes are built. Segments, cuts and the new replay are not.**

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

`service/recorder` and `core/tape` now have 4,807 lines, against 4,852. The large deletions come with segments.

A second reader found two more by reading. I had let control's "no pause so far" vouch for captions under any leader, so a restored control could put a pause's on the record. It now counts only
under a leader that does not seal. The price is a caption after which no frame ever comes. And a deletion took every unsealed entry, also what encoders of 0.7.0 sent later, so among those it goes by date.

## Where a lecture is recorded

A lecture could have four recorders at most, so it reached no disk once those were full. Lifting the cap alone would put a lecture whose copy cannot be made on every recorder.
Now each recorder reports its room, and a lecture has the two fittest: well, faulty, nearly full, or not writing. The cap counts only those with room.
With disks of 12, 20, 36 and 44 MB and two of 1 GB, 0.7.0 lost half of two lectures in 12, and now none is touched.

One lecture on eight disks of 8 MB showed that each relief filled itself with what the others had already. So one that is recording fetches nothing into its last 200 MB.
It still makes a copy, and takes up to 30 s that the relays have. Segments end that.

## The design of the rest

### Sealed segments

*A segment is a file whose bytes are the same on every host that has it, and never change.*

- **The leader draws the borders.** It makes a checkpoint at each take's beginning and about each minute, and no anchor reaches back across one. A lossless
  checkpoint of a slide is some hundred kB, so measure that against the archive's 3 MB a minute before fixing the period. A new mark gives each frame its segment's name:
  the take, the epoch and the checkpoint's frame id. The first frame after a border says which segment came before, and the leader marks the lecture's last. So a hole or a missing
  end is seen in the data, which replaces `lacks_end`, `fed_until_pause`, `fed_at_the_end` and the dates' part in ordering.
- **An open segment is today's log.** Both recorders write it. When it has closed, its *owner* fetches what the other has beyond its own, sorts it, and seals it under the hash of its
  bytes. The other fetches that file, and drops its log only when the hashes agree. If the owner is lost, the other seals its own. Two versions of one name may then exist. Both are
  kept until one recorder has sealed their union, which supersedes them.
- **The owner codes the copy,** from the open log as now, so that a student can go back within seconds. The copy's pieces are files with hashes too, and the other fetches them. A segment
  begins with a checkpoint, so a crash costs a minute of coding and not the lecture.
- **A manifest for each lecture** is a set of facts that only grows: segments, versions, holders and orders. Merging is union. It replaces `inventory`, `entry_list`, `ledger`,
  `merged_folders`, `second_copies` and most of `twins` and `recording`.
- **Placement is by segment.** Control still names who takes the live lecture. A sealed segment goes to the two hosts with the most room, so a relief needs nothing from before it.
  A refill streams whole files, several at once, with one sync for each. That should reach the disk's speed.
- **The core** gets the manifest and decides what to seal, fetch, code and erase. It emits those as jobs, so the simulation can then run it whole on a model of a file system.
- **Old recordings are not rewritten.** The folder's files become one segment, of no take, once its twins agree and its pauses are blanked. Until all recorders of a lecture have segments, they keep today's routes.

### Deletions and cuts

*An order is a fact with a number from the catalogue. Only a later order undoes it.*

- Orders are stored in the catalogue and in every holder's manifest, and a hall's in the manifests alone. A restored folder adds files and removes no fact, so it undoes nothing. That closes
  `backup-that-removes-nothing` and `deletion-lost-with-its-recorder`. Bringing a recording back becomes a command, which the changelog must say.
- A cut names spans of an epoch's clock, which the command finds from the player's time. A deletion is a cut of everything. A hide is a cut that erases nothing.
- **Out of sight first.** Playlists, captions and thumbnails are made from the manifest at each request. So every piece that a cut touches is gone as soon as its holder hears, which twins do in 2 s.
  A recorder that has been away serves nothing until it has heard control or a twin. The command succeeds once all holders have the order.
- **Then erased.** The owner decodes the touched segments, and writes new versions with a checkpoint of its own at the cut's end. Frames that were predicted from a cut picture need a new line up to
  the next border, which is why segments should be short. The new versions supersede the old, which are overwritten.

### Replay

A piece's address is its hash, so a cache can keep it for good. The pass moves from the path to a header or the query, and the cache asks the recorder about each request, as nginx's `auth_request` does.
That answer also says no for a piece that was cut. A lecture's pieces may be on several recorders, so the playlist names each one's host.

## What is next

1. The leader's borders and their mark, with the cost of the checkpoints measured.
2. The manifest and its core, in the simulation, and then the switch from `inventory` and `twins`.
3. Cuts, and then replay.

Four known issues stay, since the guard stays. `delay-inside-the-sender`, `freeze-taken-for-a-queue` and `still-slide-after-a-pause` are [pairs of cases that give the encoder the same bytes](dating-late-inputs.md#what-cannot-be-known).
Under the new rule the first is no fault, and the other two could be closed only by recording what may be private. `restart-after-a-pause` needs the ingest to tell a new encoder the sender's least delay.
`backup-that-removes-nothing` and `ready-at-one-recorder` go with segments.
