# An independent check of a campus

**Problem.** The [earlier checks](last-independent-check.md) knew one lecture and no control service. A campus also promises things about bookings, revocations and recordings, and each test of those has its one fault.
`tools/campus_check` runs them all at once under drawn faults. A model that wrote none of the product wrote it, from the promises and the manual.

## Method

Each of 15 hosts has a network namespace: PostgreSQL, two control hosts, three agents, five relays, two ingest hosts and two recorders. `holdfast init` writes their files, and all use TLS.

| load | what it does |
|---|---|
| three long lectures | One comes from the presenter's page in Chromium, and one from FFmpeg by two SRT outputs. Both are real AV1 at 512x288, recorded, with sound and a caption a second. The third is the test picture. |
| their classes | 96 simulated viewers on lossy links, a quarter on WebSocket and half joining late. Two students in Chromium read the presenter's clock from the pixels, and one of them is revoked. |
| short lectures | One ends at its hour. Every 9 s another is booked, recorded and ended, and every other recording is deleted. |
| the office | It books, changes, removes and reads at either control host, about 30 times a second, and races both for one hour. |
| the doors | Every 4 s a seated student is revoked, and some are let in again. Every relay and recorder is shown some link about ten times a second. |

A fault is a kill, a pause, a cut, or a restart with an old or an empty disk, of 1 to 9 s. A seed draws eight single ones, and five of the nine mixes in `mishaps.py`, such as a split, a power cut and a restore.
With `--next` it upgrades every host between them, to the release that `tests/browser/next_release.py` builds, so most faults strike a fleet of two versions.

## The promises

| rules | what is promised | where |
|---|---|---|
| `timetable` | A confirmed change is read back at both hosts, unless the database has lost its disk since. A booking keeps its id, and no hour is given twice. A host answers while it and the database are well. Through a restore, open lectures stay booked and ended ones ended. | [control](../docs/control.md), [timetable](../docs/timetable.md) |
| `lecture` | A link opens only its own lecture, which ends no sooner than it should, and stays ended. | [timetable](../docs/timetable.md) |
| `access` | A good link is never refused. Once `revoke` returns, that student gets no frame and no answer of 200, whatever disk a host starts with, and their page says why. Recorders, and hosts that were paused or cut off, have 3 s. | [access](../docs/access.md) |
| `viewers`, `page` | No gap is over 500 ms, and nobody is refused, through an upgrade or the fault of one relay, agent or ingest host. Other hosts' faults excuse nothing. After several severe ones, all are back within J + 1.5 s + a retry. Joins and the word of the end take at most J. A page never reloads or goes back in time, and the presenter stays live. | [checks 5 to 7, 11 and 12](../docs/promises.md), [pool](../docs/pool.md) |
| `captions` | A confirmed line is shown once, and in order. | [captions](../docs/captions.md) |
| `recording` | Each recorder ends with every picture, packet of sound and caption that anyone got while one was up, and serves them. A deleted recording stays deleted. | [recording](../docs/recording.md) |
| `operator` | `status --wait 60` exits 0 around each step of the upgrade, and at the end. No server exits by itself. | [campus](../docs/campus.md) |
| the second checker's | Checks 1 to 6 and 8 to 10, and of check 7 the waits and evictions. `fault_notes.py` puts each host's fault as one of a lecture's relay or encoder, so only a fault on a viewer's route excuses it. These alone trust the servers' own records. | [promises](../docs/promises.md) |

**The judge can fail.** `spoil.py` damages a record once for each of its own 38 rules, and each notices. `tools/outside_check/corrupt.py` does that for the borrowed ones.

## The runs

All shared 32 cores with builds and simulations. Where the swarm itself ran late, a run's timing is void, and with it any `status` that failed for freezes.
**In no run was a picture wrong, a confirmed booking lost while the database kept its disk, or a revoked student let in by a relay.**

| programs | seed | faults | timing | other broken promises |
|---|---|---|---|---|
| f6109570 | 1, with no new release | 36 | holds | findings 1 to 4 |
| | 2 | 23 | not judged | 1 |
| | 3 | 35 | void: 11 gaps of up to 1.5 s | 1, 2, 3, 5 |
| | 4 | 24 | void: 166 gaps | `captions-across-a-split` |
| | 5 | 39 | void: 90 gaps | 5, 6 |
| 4bd84ffa | 11 | 22 | void: 170 gaps | 1, `captions-across-a-split` |
| 3f4ce156 | 12 | 36 | void: 81 gaps | 7 |
| | 13 | 37 | void: 99 gaps | 7, `captions-across-a-split` |
| | 14 | 13 | void: 226 gaps | 1, 8 |
| | 15 | 12 | void: 241 gaps | none |
| | 18 | 21 | **holds**, with no stall of the machine | 6, `captions-across-a-split` |
| 1aec55d0, the last cores | 21 | 16 | **holds**, with no stall of the machine | none, in 7.8 million cases |
| | 22 | 28 | void: 271 gaps | 1 |

Seeds 1 to 3 had [viewer ids that clashed](#wrong-guesses), so their checks 1, 3 and 4 do not count. Seed 21 was played twice, since the check killed its own `nft` the first time and stopped.

## What it found

| # | finding | outcome |
|---|---|---|
| 1 | If PostgreSQL comes back empty under running control hosts, every request fails until they are restarted, and no lecture opens or ends. The tables were made only at a start. | Mended in 2ab42b92, with a test. No run here has that change. |
| 2 | Control exits if its database is down when it starts, as after a power cut. systemd starts it again. | The manual now says so. |
| 3 | An end was confirmed as `ending`, the database lost its disk within 0.3 s, and the lecture went on. | The manual now says that a host must hear of it. |
| 4 | A swarm names a booked lecture by a wrong id, so `holdfast check` cannot judge a load test of a real campus. | The known issue `unjudged-campus-load`. |
| 5 | A recorder that starts with an old or empty disk while control is down serves revoked students. | Mended: it asks the relays. |
| 6 | A relay in that case invites students to an ended lecture, and says that a newer one's link does not work yet. | The known issue `old-disk-at-the-door`. |
| 7 | A control host that is cut off or paused within a transaction stops the other's API, reads too, for up to 10 s. | The manual now says so. `timetable.answers` still fails on it. |
| 8 | As a pool host was cut off, one picture that a viewer showed reached neither archive. It happened once, on an overloaded machine. | Open, with no test. The servers' records were deleted before it was traced. |

## A run of 0.7.0

Seed 1 at c6d16b44 had 36 faults, on idle cores and with no stall. Two of the rules that it borrows failed.

- **`recovery.key_caused` fails wrongly, 17 times.** Each of those keys was made 8 to 32 ms after a relay had seated one of the students whom `doors.py` seats and revokes, every 3 to 4 s.
  They are joiners, and so are owed a key, but the rule knows only the swarm's viewers. Each was sent the key that its relay had, and [asked for the next](keys-and-joins.md), as in 0.6.0. No key came too soon or went to a healthy viewer.
  Now each dial is owed the next key, if that comes within 2.5 s, and no other. The swarm's rule, a span of 4 s after each reason, would have excused every key of that lecture.
  A run of seed 2 went from 26 such failures to none. `spoil.py` then found 26 with the dials left out, 27 with a second key 0.1 s after each owed one, and 31 with one 2 s after.
- **`join.late`, once, is the known issue `late-join`.** The viewer asked at 105.5 s, within a power cut of all hosts. An encoder started at 106.5 s and led a second later. Its first key waited until 108.9 s, for the spacing from any key that it could not know of.
  The picture came 0.2 s after that key, and 250 ms too late.

## Wrong guesses

- **The presenter's clock went back in one picture of 90, by one square.** The recording had it too, and the same pictures from a file did not. Chromium's own AV1 encoder does it with no Holdfast at all:
  it left a square stale in 64 of 300 pictures, and on a screen that then stood still always mended it in the next. So `page.forward` takes two pictures.
- **Thousands of frames seemed to lack their references.** The check's WebSocket clients had the same viewer ids as the swarm's. They now draw theirs.
- **Both archives seemed to lack five packets of sound at a split.** They held the other leader's packets for those 100 ms, which the rule now takes during a fault of an agent.
- **A copy seemed to lack its captions.** `recording list` said `ready` while one recorder was still making its copy again. The check now waits for both.
- A lecture that was booked a moment ago says that its link does not work yet. That is as documented, and has 10 s.

## Not covered

Sign-in and attendance, RTMP and WHIP, real AV1 at full size, Firefox, a full fleet, clock steps, one-way cuts, full or slow disks, writes that a power cut loses, PostgreSQL's own failover, retiring a host, and a change of keys.
The runs above did not judge check 8, the common frame's age, or that a healthy viewer is a member and is sent no key. Their upgrade is to a release that differs by one field, and not from 0.5.0.
