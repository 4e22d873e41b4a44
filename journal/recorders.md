# Recorders and the archive

## The problem

`--save-stream` has no sound, mixes lectures, and lives on the leader, so a takeover splits it and leaves holes. A recording must hold all that students saw, outlive any one host, and cost the class nothing.
The stream has no regular keys, so one missing spine frame loses the rest of the lecture. That one fact drove most of the choices.

## Where the frames come from

Only the last of these was built. The others were ruled out by reading the code.

| option | verdict |
|---|---|
| Each encoder writes. | A standby has only the spine, so the leader's last second dies with its host. Pooled encoders move, and their disks would all need collecting. |
| The recorder is a viewer. | It would be a member, need a join key, and be among those for whom an overloaded relay leaves frames out. |
| It is a spare relay. | It would follow one run and drop the other side of a split. It would get 8 s of the spine after a break, and be sent every join key. |
| It is a child in a role of its own. | It took some ten lines in the cores, and changes no run that has no recorder. |

It takes three relays at once, since a dying leader's last frame may reach only one, and the other recorder may be down. That costs six seats for each recorded lecture, which its booking counts.
It tells each relay a `newest_spine` that is fixed for the session. A true one would cancel the backfill of a hole, and a true term would bring 30 s of backfill at each takeover.

## A picture to begin with

A join key would spend the class's key spacing. A [checkpoint](checkpoints.md) is the same picture, needs no vote and goes to no viewer, so a recorder asks for one. On the real cores, a recorder that began 45 s into a lecture behind a hub
had every picture from 2 s on, with one checkpoint and no key. That held on a still screen too, whose anchors might have bypassed it.

It also asks after a takeover, since one decoder cannot follow both sides of a split, and every five minutes, which bounds what a damaged frame costs.

## The format

Matroska or MP4 would need entries in order, and has no place for two leaders' frames. A log of entries that each carry their checksums makes a merge a union: restarts, backfill and the twin's entries are all only appended.
The reader sorts an index in memory. An entry's head is 38 bytes, or 24 kbit/s with sound.

## Two whole copies

Merging only when the copy is made would need both hosts to be up then. So each recorder compares digests of 4 s stretches with the others every 2 s, and fetches what it lacks. The same path refills an empty disk and carries deletions.

Control keeps no table of recordings. The bulletin could not hold a term's, a table would be wrong after a restore, and a fleet with no control needs another way anyhow. Relays name the recorders, and each recorder says what a ticket opens there.

## What was measured

On loopback, on a busy machine of 32 cores, with a picture of 320x180 and speech. A quiet run's worst gap between a viewer's pictures was 51 ms.

| case | result |
|---|---|
| A file system of 20 MB was filled for 21 s, across the lecture's end. | The recorder said so after 0.3 s. The worst gap was 51 ms, and nothing was missing afterwards. |
| `strace` held each sync for 20 s. | The worst gap was 61 ms. |
| The only recorder was killed and started six times. | At the kills it lacked at most 0.11 s of what viewers had shown. In the end it had every picture, and lacked 62 packets of sound, since relays keep only 0.6 s of it. |
| A recorder came back with an empty disk. | It had a lecture of 21 s and its copy after 2.7 s. |
| 300 downloads of 2 MB began at once. | They took 99.3 of the 100 Mbit/s. A playlist came in 0.2 s meanwhile, and the worst gap was 50 ms. |

One lecture ran for 75 minutes. Each recorder was killed once, for one or two minutes, and so were a relay and the leader. Each archive, of 86 MB, had all 360,605 pictures, packets of sound and captions that the viewer had got.
The copies were 2 to 5 s behind the lecture, and whole 2.8 s after its end. The recorder that came back in the 56th minute took 3.3 minutes to make its copy again.

No real power was cut. The test kills the process and cuts its file short within an entry.

## What went wrong

- With the slow disk, `/metrics` answered only after 44 s: the twin's request held the listener's thread while it waited for the disk. Such requests now have threads of their own.
- The long lecture showed one entry filled every five minutes, which was the other recorder's checkpoint. Ten of them counted as a hole, and would have had the whole copy coded again. They now count for nothing.
- That recorder then made its copy once more, since it had begun just before its hole was filled. Such a copy is now given up at once.
- A second reader found that an expiry spread like a deletion, so one wrong clock would have erased both archives. It also found that relays took the pass which a recorder gives for an expired link.
- One run in ten of the full-disk test found the copy's process dead. A writer that cannot write a new file's head removes the file, and a reader that had just listed it failed. That cause was found by reading, since 78 further runs did not show it. A unit test did.

## A recording's age

`keep_days` compared today's date with the one on a recording's last entry. So a lecture that only a recorder with a slow clock had taken was too old for its twin to fetch, and was erased once that clock was set right.
A fast clock erased all that a lone recorder had. Both were found by reading.

| way | why not |
|---|---|
| date a recording by control's clock | a fleet of one lecture has none, and it leaves the fast clock |
| note each step of the clock, and allow for it | a step across a restart looks like time switched off, and the twin sees no step at all |
| count the age in each recording's note | a write for each recording, for good |
| **count all ages by the steady clock, in one file each minute, and take the twin's if that is greater** | built |

An age so counted is never too great. It is too small by the time for which all of the recording's recorders were down.

## Revocations

A recorder read them from the bulletin alone, so one that was cut off from control went on serving a revoked student. It now has the relays' `RevocationKeeper`, and asks them.
The first try of its test failed by a mistake that showed a second hole: with an empty state folder the recorder knew of no relay, and after 2 s served everyone.

## `--save-stream`

It shares only `Slots` with the archive's reader, and stays as it is. It writes each frame before that is sent, into a file or a pipe that FFmpeg reads, and needs no other host. A recorder does none of those.
