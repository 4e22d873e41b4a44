# The independent check of 0.8.0

**Problem.** 0.8.0 promises rooms, cuts, an instructor's page, questions and polls, a resting standby and copies of the catalogue. Each has tests with one fault of their own, and [the campus's check](campus-check.md) knew none of them.
A model that wrote none of the product extended `tools/campus_check`, from the brief and the manual.

## What was added

| client | what it does |
|---|---|
| two rooms | FFmpeg sends by two SRT outputs without a break. Each picture shows its room and the wall clock at which it was made, with each bit twice, and the tone gives the room and the second. Each room has one recorded lecture of 60 s after another. |
| their students | Three for each lecture, one of them on two devices. They are written from `docs/protocol.md`, and decode the AV1 and Opus that they are sent. They ask, upvote and answer, and repeat each post at any relay until its receipt comes. |
| their instructors | Through any relay they moderate, run polls, go off the record, cut and hide, and try the other courses' lectures. After each edit a student downloads the recording from both recorders, and again after the run. |

`--sqlite` has one control host, whose lost disk excuses no lost change. `--earlier` begins with an older release, and upgrades each host in the changelog's order, under the pages and two recorded lectures, before the rooms and faults begin.

## The promises, and what judges them

### The brief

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
| [pool](../docs/pool.md) | A takeover, a turn between outputs or a healed split shows no picture again, and the sound has no hole of over 500 ms. | `takeover.forward`, `page.forward`, `takeover.sound` |
| | How many lectures fit, and what a standby costs | not judged |
| [control](../docs/control.md#when-the-control-host-is-lost) | A control host with an old or empty disk takes back all that it confirmed. | With `--sqlite`: `timetable.kept`, `timetable.stays_ended`, `forum.*`, `access.revoked_*` |
| | That the copies are sealed, and PostgreSQL's standbys | not judged |
| [timetable](../docs/timetable.md) | Nothing is shown before the booked start, and a lecture ends at its hour. | `rooms.own_*`, `lecture.stays_ended` |
| | Calendars, files that undo no order | not judged |
| [campus](../docs/campus.md#upgrade-under-live-lectures) | An upgrade from 0.7.0 loses nothing, reloads no page and leaves no gap. | With `--earlier`: `operator.upgrade`, `operator.status`, `page.*`, `viewers.*`, `recording.*`, `captions.*` |
| access, captions | As in 0.7.0 | [The earlier rules](campus-check.md#the-promises) |
| sign-in, capacity, monitoring, a fleet with no control service | | not judged here |
