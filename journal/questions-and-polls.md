# Questions and polls

A university could deliver a lecture and not teach one: students could not ask, and an instructor could not poll. The aims were 20,000 answers within 10 s through the loss of a relay and of control, each counted once,
99% confirmed within 2 s, and at control alone 100,000 answers in 10 s and 300 questions a second. In the code, a lecture's questions and polls are its *forum*.

## The design

**One mechanism carries a question, an upvote and an answer.** Each is a *post*, which is a row whose key is the lecture, the topic and the student. The first row holds, and none is ever changed. So every hop may repeat anything, and no hop but the two ends needs a memory that lasts.

| hop | what it does |
|---|---|
| page | It keeps the student's posts through a reload, and hands the pending ones to each new Worker. |
| viewer (`core/forum/viewer_forum.cpp`) | It repeats a post to its serving relay after 0.6, 1.2 and 2.4 s, and then at up to every 4 s. A new relay gets it at once. |
| relay (`core/forum/relay_forum.cpp`) | It holds each post once, and calls control with all of them, of all lectures, five times a second. It confirms nothing itself. |
| control (`control_server/forum_desk.cpp`) | One transaction takes all calls that wait. It raises a tally only for the rows that were new. It answers once a keeper or a standby has them, as for a booking. |
| down | Control reads a lecture's *sheet* four times a second at most. A relay sends its ids and counts, under 450 bytes, to each seat at most once a second while votes change, and every 2 s after. Viewers fetch each text once. |

**A quiet lecture sends nothing.** A relay learns of a sheet from a header in the answer to its report, which is absent until the class has been shown something. No core's timing has changed, so no saved simulation has moved.

**It yields to frames.** A relay sends only while its link is as idle as a key needs it, and 20,000 messages a second at most. A round of sheets that could not be sent is not made up for.

**Late students.** A viewer shows each sheet as late as its picture. A post says how late it is, of which 30 s is believed, and the relay and control add their own waits. So an outage makes no answer late, while a live student's is refused 5 s after the close.

**Names.** A vote is stored under the student's id, which is what makes it count once. It is given out with that id only if attendance was on when it was stored, and still is.

## What was weighed and not built

None of these was measured.

| option | why not |
|---|---|
| Relays add votes up, and send sums | A student who changes relays would count twice, and a dead relay's sum could not be told from a new one. Rows cost little: see the figures. |
| Up and down the lecture's tree, as captions go | The root is an encoder, which has no database. A relay may send only 256 bytes a message upward, and 0.7.0's relays in the middle would drop it all. |
| The sheet in the bulletin | Every vote would sign, store and send a bulletin to every host. |
| An HTTP POST from the page | It is a TLS handshake for each student, in the same ten seconds. |
| Answers that can be changed, and upvotes that can be taken back | Two devices and a relay that holds an old post would need an order. A final answer needs none, and a copy's rows merge in any order. |
| Viewers confirm sheets | It would save one small message every 2 s, and put every seat's reply through the first thread. |

## Figures

Except for [the large classes](#large-classes), all are from four cores of a 32-core machine whose load average was 100 to 400, with every process on those four.

**Control alone** (`bench/control/forum.py`). Forty callers act as relays, a tenth of the posts come twice, and every count is checked against what was sent. The waits include the callers' 0.2 s between calls.

| load | SQLite | PostgreSQL |
|---|---|---|
| 100,000 answers over 10 s: the median wait, and 99% | 0.25 and 0.62 s | 0.15 and 0.26 s |
| 100,000 at once | 3.8 s (2.5 to 4.8 in other runs) | 3.5 s |
| 300 questions a second for 30 s | 0.14 and 0.25 s | 0.13 and 0.23 s |
| 9,000 questions at once | 1.5 s | 3.9 s |
| the instructor's slowest look meanwhile | 0.05 s | 0.07 s |
| the CSV of 200,000 answers | 0.84 s | 0.85 s |

With SQLite, at 10,000 answers a second, the storing thread computed or waited for a core in 62% of the samples, and was on disk in 15%. The 0.1 s that a post waits for its relay's next call is the largest single part of its time.

**A class** (`bench/control/poll.py --relays 3 --threads 2`). The students are on lossy and far links, and answer within 8 s of being shown the poll. In the second poll a relay is killed after 3 s, and control from 5 to 8 s.

| students | nothing fails: an answer's wait, half, 99%, last | with the kills | the last receipt, from the opening | counted once | froze |
|---|---|---|---|---|---|
| 400 | 0.17, 0.93, 1.65 s | 0.58, 4.33, 4.77 s | 9.0 and 10.0 s | all | none |
| 700 | 0.17, 0.84, 1.45 s | 0.60, 4.38, 6.86 s | 9.3 and 11.3 s | all | none |
| 1,000 | 0.26, 1.24, 1.57 s | 1.22, 6.34, 9.86 s | 9.6 and 17.1 s | all | 839 and 949; with no poll 201 and 410 |
| 1,000, with the swarm late throughout | 0.29, **4.18**, 5.48 s | 2.06, 7.86, 9.84 s | 12.9 and 13.1 s | all | 949, also with no poll |

Four shared cores do not hold 1,000: the swarm ran over 2 s late in both runs, so their freezes say nothing of the forum. At 400 and 700, the slowest 1% fit a lost post or receipt, which costs the 0.6 s until the repeat.
A poll raised the relays' CPU over its 20 s from 6.0 to 7.1 s at 400, and from 8.3 to 9.1 s at 700, in one pair of phases each.
Half of a class is shown a poll within 0.4 to 0.9 s, most of which is the wait for the next reading of the sheet and the next report.

### Large classes

`bench/control/poll.py` with its five relays of five threads, at a4281070, on 32 vCPUs of an AMD EPYC that ran nothing else. One run of each size.

| 10,000 students | watching at its start | froze | swarms late, summed | an answer's wait: half, 99%, last | receipt from the opening: 99%, last | counted once |
|---|---|---|---|---|---|---|
| no poll, no fault | 10,000 | 0 | 0 | | | |
| a poll | 10,000 | 0 | 1.4 s | 0.18, 0.87, 6.88 s | 8.96, 10.77 s | all |
| a poll and the kills | 10,000 | 2 | 10.8 s | 0.62, 4.46, 9.84 s | 9.78, 16.16 s | all |
| no poll, the kills again | **3,373** | **9,925** | 43.8 s | | | |

It passed, since freezes and the 10 s are not asserted. The first poll raised control's CPU over 20 s from 0.9 to 1.9 s, and the relays' from 93.8 to 96.0 s. 99% were shown each poll within 1.53 s.
Two thirds of the class had stopped watching before the last phase's kills, in about the 10 s after the first killed relay was started again. That is untraced. The swarms ran late, and the vCPUs waited 259 s for their host over this run and two others, but neither clears the relays.

**20,000 failed:** 10 students had a receipt in the first poll, and none in the second. Only the end of the output was kept, which was logs, so how many watched or froze, and whether the swarms ran late, is unknown.
The machine was mostly idle: this run and one of the camera's took 2,340 CPU seconds in 254 s, and the load average ended at 9. A restarted relay offered 4,656 seats, limited by CPU. So the class may never have been seated, or have been lost early. Run it again with all output kept.

## What went wrong

- **PostgreSQL first took 17 s for 100,000 answers.** The guesses were the disk and the copy, since the two databases' lines had been read the wrong way round. A profile of the server showed an index scan: for a repeated vote the stored choice was looked up by `student IN (…)`,
  and with no statistics yet the planner read all the poll's votes for each 32. A correlated subquery always uses the whole key. That alone gave 3.7 s, and took 99% of the paced load from 9.9 s to 0.27.
- **A call was first bounded by its bytes.** A question costs three statements, so 4,000 would hold PostgreSQL for about as long as a relay waits. Calls and transactions are now bounded by cost.
- **A plain queue at control would serve every call just as its caller gives up.** A call that has waited 1.5 s is turned away. With 100,000 at once, 14 of 57 were.
- **Names were first hidden by today's setting,** so turning attendance on named earlier answers.

## Limits

- A student whose serving relay is of 0.7.0, or cannot reach control, is shown no new sheet, and their posts stay pending until that changes. Their spares are not asked. Both mixes with 0.7.0 were run: its relay keeps the viewer, and its control refuses the call until it is upgraded.
- Control of 0.7.0 opens the catalogue, and never deletes the forum's rows.
- A shared link counts browsers by their own word. Whoever has one can vote many times, or fill a lecture's 20,000 questions.
