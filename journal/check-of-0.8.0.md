# The independent check of 0.8.0

**Problem.** 0.8.0 promises rooms, cuts, an instructor's page, questions and polls, a resting standby and copies of the catalogue. Each has tests with one fault of their own, and [the campus's check](campus-check.md) knew none of them.
A model that wrote none of the product extended `tools/campus_check`, from the promises and the manual.

## What was added

| client | what it does |
|---|---|
| two rooms | FFmpeg sends by two SRT outputs without a break. Each picture shows its room and the wall clock at which it was made, with each bit twice, and the tone gives the room and the second. Each room has one recorded lecture of 60 s after another. |
| their students | Three for each lecture, one of them on two devices. They are written from `docs/protocol.md`, and decode the AV1 and Opus that they are sent. They ask, upvote and answer, and repeat each post at any relay until its receipt comes. |
| their instructors | Through any relay they moderate, run polls, go off the record, cut and hide, and try the other courses' lectures. After each edit a student downloads the recording from both recorders, and again after the run. |

`--sqlite` has one control host, whose lost disk excuses no lost change. `--earlier` begins with an older release, and upgrades each host in the changelog's order, under the pages and two recorded lectures, before the rooms and faults begin.

## The promises, and what judges them

### The promises

| promise | rules |
|---|---|
| No frame whose reference is unconfirmed, and checksums verify | `references`, `checksums` |
| A common frame is held by every member, and a lost relay's viewers rejoin through a key | `common`, `membership.key`, `membership.lost_relay` |
| Recovery in 500 ms with no key, and keys 2 s apart | `recovery`, `key_frames`, `viewers.masked`, `page.masked` |
| A viewer that stalls for 1.5 s stops counting | `membership.trailing` |
| Joins, returns, no hiding, merging | `join`, `return`, `no_hiding`, `merging`, `viewers` |
| A full fleet refuses newcomers and keeps its watchers (check 11) | `join.evicted` alone, since no fleet here is full. `tools/outside_check` has the rest, for one lecture. |
| A guaranteed rate that no newcomer changes, and `rejoin_s` | not judged |

### The six rules

| rule | rules |
|---|---|
| 1. One budget | not judged: no link here is shaped |
| 2. Trouble sends no more into a queue | not judged, likewise |
| 3. Nothing is guessed that can be told | `rooms.own_*` and `record.off`, for whose call it is and what is on the record |
| 4. Confirmed means stored | Bookings: `timetable.kept`. Cuts: `record.cut`, `record.hidden`, `recording.stays_deleted`. Questions: `forum.question_stored`. Votes: `forum.vote_stored`, `forum.answer_exported`. That a page shows "pending" is not judged. |
| 5. No class sees, hears or records another | `rooms.own_picture`, `own_sound`, `recorded_picture`, `recorded_sound`, `own_recording`, `forum.own_questions`, `forum.own_poll`, `lecture.own` |
| 6. Every limit is seen | `limits.length`, `limits.questions`, `rooms.one_at_a_time`, and `limits.not_green` for a host that has been down for 6 s. Limits of seats, files, tasks and disks are not judged. |

### The manual

| page | promise | rules |
|---|---|---|
| [rooms](../docs/rooms.md) | A lecture gets nothing from before its start or after its end, and has its picture soon after the start. | `rooms.own_*`, `rooms.recorded_*`, `rooms.turn` |
| | Overlapping bookings are refused, however the name is spelt. | `rooms.one_at_a_time` |
| | Rekeying, a stated delay, RTMP and WHIP, a room's captions, a presenter who takes the class from the room | not judged |
| [recording](../docs/recording.md) | Nothing that was made off the record is served, and all that was shown on it is. | `record.off`, `record.on`, `recording.*` |
| | Nothing of a confirmed cut is served, whatever disk comes back. | `record.cut` |
| | A hidden recording is not listed, and comes back when shown. | `record.hidden`, `record.on` |
| | A cut leaves the disks and takes its captions. `restore`, `export`, `Range`, nginx, and the states `ready` and `damaged`. | not judged |
| [instructors](../docs/instructors.md) | An instructor's link opens their own course and no other, and a student's opens none. | `instructor.let_in`, `instructor.own_course` |
| | Extending, the camera, downloads and the page itself | not judged |
| [protocol](../docs/protocol.md#questions-and-polls) | A stored question, upvote or answer is there exactly once, and a student's first is final on all devices. | `forum.question_stored`, `vote_stored`, `counted_once`, `first_is_final`, `answer_exported`, `outlasts` |
| | An order that is repeated under one name is done once. | `forum.poll_stored` |
| | The class sees only approved questions, and results only once they are shared. | `forum.moderated`, `forum.results_held` |
| | A closed poll's 5 s, shared links, revoked posters, expiry of names | not judged |
| [pool](../docs/pool.md) | A takeover, a turn between outputs or a healed split shows no picture again, and the sound has no hole of over 500 ms. | `takeover.forward`, `page.forward`, `checksums.capture_order`, `takeover.sound` |
| | How many lectures fit, and what a standby costs | not judged |
| [control](../docs/control.md#when-the-control-host-is-lost) | A control host with an old or empty disk takes back all that it confirmed. | With `--sqlite`: `timetable.kept`, `timetable.stays_ended`, `forum.*`, `access.revoked_*` |
| | That the copies are sealed, and PostgreSQL's standbys | not judged |
| [timetable](../docs/timetable.md) | Nothing is shown before the booked start, and a lecture ends at its hour. | `rooms.own_*`, `lecture.stays_ended` |
| | Calendars, files that undo no order | not judged |
| [campus](../docs/campus.md#upgrade-under-live-lectures) | An upgrade from 0.7.0 loses nothing, reloads no page and leaves no gap. | With `--earlier`: `operator.upgrade`, `operator.status`, `page.*`, `viewers.*`, `recording.*`, `captions.*` |
| access, captions | As in 0.7.0 | [The earlier rules](campus-check.md#the-promises) |
| sign-in, capacity, monitoring, a fleet with no control service | | not judged here |

**The judge can fail.** `spoil.py` has a damage for each of the 29 new rules, and each noticed its own.

## The runs

All shared five cores with builds, at a load of 70 to 400 on 32 cores. **Timing failed in every full run, and means nothing there.** "Rooms" is `--rooms-only`, which has no browser, swarm or long lecture. The servers' own records were judged only in runs 1 and 7.
In no run did a class get another's picture, sound, recording or forum, an instructor reach another course, a vote count twice, or a confirmed booking vanish.

| run | programs | seed and kind | faults | broken, timing aside |
|---|---|---|---|---|
| 1 | 51221f4e | 1, the earlier tool | 36 | none |
| 2 | | 2, SQLite; stopped before its end | 22 | `old-disk-at-the-door`, presumably; and wrong guesses 1 to 3 |
| 3 | | 3, from 0.7.0 | 19 | 44 of 18,631 packets of sound that some viewer played reached neither archive. Untraced. |
| 4 | | 2, SQLite | 22 | Both recorders lost their disks within 7 s, before the first had refilled, and recordings went with them. Two students whose `revoke` exited 1 were admitted while control was cut off, as in `cut-off-relay`. |
| 5 | e44ccd62 | 4, SQLite, rooms | 22 | find 03; wrong guess 4 |
| 6 | | 5, rooms | 39 | wrong guesses 4 and 5 |
| 7 | | 6, SQLite, from 0.7.0 | 29 | Finds 02 and 03. The 2.5 s before a power cut were not all recorded. `membership.key` four times and `lecture.stays_ended` once, untraced. |
| 8 | | 7, SQLite, rooms | 40 | find 03; three stored questions lost for good, see wrong guess 6 |
| 9 | | 8, rooms | 35 | none |
| 10 | | 7, SQLite, rooms | 15 | find 02 |
| 11 | | 10, SQLite, rooms | 22 | none |

Four more were stopped early: three for faults of the tool or its set-up, and one to name the hosts. In both upgrades every host came back, no page reloaded, and the archives lacked nothing from that time.

The finds, in `tests/finds/assessor`, are a recorder that serves a cut or hidden recording (01), a forum that answers before its copy is back (02), and an older picture at a split (03).
Control's TLS handshakes run at a low priority, and in run 2 hardly any finished for 100 s.

## Wrong guesses

1. **Sound seemed to be recorded off the record.** The instructor's 200 means only that the order is stored. The manual asks them to wait for the badge, and now the client does. The API's 200 needs no wait, and a repeat of its 504 under one key stays a 504.
2. **A cut picture seemed to be served.** It was a still one, which stayed on the screen past the cut's end.
3. **A room seemed to be booked twice.** The second booking arrived after the first lecture had ended.
4. **Cut sound seemed to be served.** FFmpeg makes its sound 0.3 s before the picture of the same stamp. A cut's sound now goes by the player's times.
5. **One student of four seemed to hear the next lecture.** A tone was misread as its neighbour, probably across lost packets. A window now counts only if its cycles are even.
6. **Stored questions were lost with control's disk.** Until run 10 all hosts had one name, so control took the campus for one machine, where it waits only briefly for a copy. Each now has its own, and runs 10 and 11 lost nothing. Such a loss has since been [reproduced and cured](catalogue-copies.md#machines-of-one-name). That it was run 8's is likely, and not proved.

## What became of the open cases

| case | who was wrong | why |
|---|---|---|
| three lost questions | the product, presumably | Control took a machine with its own name for its own, and did not wait for that copy. It now tells them apart. Seed 7 was played again with named hosts, as starved, and lost nothing. |
| 44 packets of sound | the product | A recorder asked only for the last 0.62 s of sound, so what a stalled encoder or relay brought later went to far viewers alone. That was found by reading, and is cured. |
| `lecture.stays_ended` | the product | A starting relay spent its 2 s of waiting in a stall, and opened by its old disk. Cured. |
| `membership.key` | the checker | A kill was dated before its signal, so a relay seemed to promote viewers after its death. The rule was also eased for a time, and is as strict as before again. |
| the last moments before a power cut | neither | Both runs had lectures with encoders of 0.7.0. A new recorder keeps their frames only once control has vouched for them, as the changelog says. The rule still fails there. |
| a cut known to one recorder | the product | Cured: the script of find 01 exits 0. |

## The runs before the last

Other work shared the machine. "Free" had 4 to 11 cores at a high priority, where the swarm still ran late at times. The rest were starved. One more, of seed 3, was stopped, since `status` never turned green in its upgrade.

| programs | seed and kind | cores | faults | broken, timing aside |
|---|---|---|---|---|
| bbc2621d | 7, SQLite, rooms | | 40 | older pictures; wrong guess 8 |
| | 3, from 0.7.0 | free | 35 | `membership.key`, and 0.1 s of the recordings before a power cut, both as above |
| | 6, SQLite, from 0.7.0 | free | 31 | none |
| | 4, SQLite, rooms | free | 56 | older pictures |
| | 21, rooms | | 33 | wrong guesses 7 and 8. `record.on` lacked 17 s while a recorder and both control hosts were lost, which was not traced. |
| | 22, SQLite, rooms | | 39 | none |
| 186a2bf0 | 31, rooms | | 40 | older pictures; wrong guess 8 |
| | 32, SQLite, rooms | | 34 | wrong guess 8 |
| 78eb33c5 | 41 | free | 21 | None. It may have been judged before its last downloads. |
| | 42, SQLite | free | 35 | a cut picture in a growing copy, below; wrong guess 9 |
| | 43, rooms | free | 27 | none |
| 1c28a376 | 51, rooms | | 43 | `recording-steps-back` |
| | 52, SQLite, rooms | | 38 | `recording-steps-back`, once live |
| 4971ad18 | 61 | free | 34 | none |
| | 62, SQLite | free | 24 | captions out of order across a split; wrong guesses 8 and 10 |
| | 4, SQLite, rooms | free | 50 | `recording-steps-back` |

The wrong guesses go on:

7. **37 pictures seemed to be recorded after `no-record` had given 200.** The starved FFmpeg was catching up, and drew the wall clock on pictures whose stamps were a second older. No camera can do that. The marks now follow the stamps.
8. **A lecture seemed to hear the next one's first second, another room, or what was cut.** An encoder makes up for drift by playing sound up to 0.7% faster, and the highest tones were 0.4% apart. They are now 1.3% apart. At the full stretch none is read. One room's lowest tone was still once read as the other's highest, so four steps now part them. Guess 5 was probably the same.
9. **A revoked student seemed to get in.** `revoke` had exited 1, and named the relays beyond a split. The rule knew of such a cut only if it was noted under the relay's own name.
10. **Viewers seemed to go back by one capture.** Each leader numbers its own, and the lower number was the later picture. The rule now asks for the time too.

## An older picture at a split

A run with eight splits on free cores (seed 4, SQLite, rooms, at bbc2621d) stepped back at 15 places. They were of three kinds, and a later run showed a fourth.

| kind | places | cause | outcome |
|---|---|---|---|
| the merge key | 11 | It is coded while both lines play on, and a viewer showed whatever had a higher id. A later term makes any id higher. In `sim`, 55 of the 75 viewers of `two-leaders` went back 7 to 9 captures. | The viewer decodes it and does not show it. `checksums.capture_order` in `tools/outside_check` judges that. |
| a turn with no key | 1, of 0.68 s | A viewer reaches the other leader's line by its spine from the fork, which begins with older captures. | The same cure, for every kind of frame. |
| the recording | 4, of one or two pictures, and later up to five; one was also a merge | The archive is played by capture time, and one leader's input is a little behind the other's. Only the senders' stamps could tell. | Open: `recording-steps-back`. |
| a growing copy | 1 in seed 42, of 3 s | The other leader's frames came late, and were shown at a later time, where a cut did not find them. So a cut picture was served until the copy was made again. | [Cured](cuts-that-hold.md). |

## The last check

It ran on 6ba4ca33, built without the relay's profile, with new seeds, each once. Up to four runs went side by side on an idle machine, each on 4 to 9 cores of its own. All six upgraded every host to a made-up next release between the faults. Only the first noted a stall, twice.

**It is not clean.** One bug lost the names of confirmed answers, and recordings step back at a split. No class got another's picture, sound or forum, nothing was served that was cut, hidden or off the record, and no revoked link got in.
Every reference, checksum, common frame, key for membership and spacing of keys held. Both upgrades from 0.7.0 went through with no reload, and every `status` that was awaited exited 0.

| seed and kind | faults | cases | broken, of safety or loss | broken, of timing |
|---|---|---|---|---|
| 801, PostgreSQL, from 0.7.0 | 39 | 20,302,492 | a, c, d, e | f, g, h |
| 802, SQLite, from 0.7.0 | 24 | 19,291,955 | b | none |
| 803, PostgreSQL | 36 | 17,319,382 | none | h, i |
| 804, SQLite, rooms | 40 | 441,351 | b, and all that was lost with three disks | none |
| 805, SQLite, rooms | 33 | 423,095 | none | none |
| 806, PostgreSQL, rooms | 30 | 576,663 | none | h |

| | rule | what happened | known as |
|---|---|---|---|
| a | `forum.answer_exported` | After a power cut, control started before PostgreSQL. It stored two pending answers before it had read its first bulletin, which says that attendance is on. They are counted, and have no names for good. By reading, revocations are missed in that moment too. | cured afterwards, in d4710701 |
| b | `takeover.forward` | Recordings went back by 0.03 to 0.17 s, at four places, all in splits. | `recording-steps-back` |
| c | `checksums.capture_order`, `page.forward` | At one split 22 viewers' pictures went back, by up to 36 captures, and the page's by one. That swarm and those pages had been started under 0.7.0, so they lack the cure. | the pages of 0.7.0 |
| d | `recording.pictures` | Two pictures from just before the power cut are in neither archive. Their encoder was of 0.7.0. | the changelog's "keep control up" |
| e | `captions.in_order` | Two captions changed places across a split. The check's captioner sends no `after`. | like `overtaken-caption` |
| f | `membership.member`, `counted` | Viewers were no members for some seconds in that split. | `left-out` |
| g | `join.late` | One join at the power cut took 2,974 ms, where J is 2,682. | `late-join` |
| h | `timetable.answers` | Seven requests took over the client's 2 s while the other control host was away. Those that were looked at were removals, which wait for the one that steers, and the manual gives that 3 s. | no bug |
| i | `recovery.gap` | A far viewer's picture stood for 653 ms. | `long-gap` |

**Three disks.** In seed 804 one fault gave control an old disk, and an agent and a recorder empty ones. Some 220 confirmed bookings went, and with them three lectures' questions and answers. The seed was played again to find the cause, with a watch on the copies' folders, and lost as much:
those two hosts were the keepers, and for 7 s no copy existed. Two copies cannot outlast that. Control logged `catalogue was behind`, but `status` was green 19 s later. The judge still counts it as a loss.

**The second checker.** Each scenario ran once with its first seed, and both checkers agreed on whether it passed.

| how | passed | failed |
|---|---|---|
| `sim` | 13 of 15 | `two-leaders` refuses one joiner (`false-full`), and `empty-voters` has three gaps of about 610 ms (`silent-links`). |
| `trial` | 7 of 9 | `restless-class` sends one needless key (`needless-key`), and `lone-encoder` has 11 net gaps of over 500 ms as its only encoder restarts (`long-gap`). |

`spoil.py` left no rule unnoticed on seed 803, and `corrupt.py` none of its 51 damages. What [the lists above](#the-promises-and-what-judges-them) call not judged still is, the first two of the six rules among it.

**After the cure of a.** One more run, on d4710701, had seed 807, PostgreSQL, rooms, and five power cuts among 83 faults. It broke no rule in 461,820 cases, 1,083 of them exported answers. No log shows that a post met the new guard, so the proof of the cure is `AForumDesk`'s test, which failed before it. Nothing else was repeated.
