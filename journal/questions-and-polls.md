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

Except for [the large classes](#large-classes) and [the last runs](#20000-on-the-last-code), all are from four cores of a 32-core machine whose load average was 100 to 400, with every process on those four.

**Control alone** (`bench/control/forum.py`). Forty callers act as relays, a tenth of the posts come twice, and every count is checked against what was sent. The waits include the callers' 0.2 s between calls.

| load | SQLite | PostgreSQL |
|---|---|---|
| 100,000 answers over 10 s: the median wait, and 99% | 0.25 and 0.62 s | 0.15 and 0.26 s |
| 100,000 at once | 3.8 s (2.5 to 4.8 in other runs) | 3.5 s |
| 300 questions a second for 30 s | 0.14 and 0.25 s | 0.13 and 0.23 s |
| 9,000 questions at once | 1.5 s | 3.9 s |
| the instructor's slowest look meanwhile | 0.05 s | 0.07 s |
| the CSV of 200,000 answers | 0.84 s | 0.85 s |

On 26 cores at a load of 55, with [repeats written again](catalogue-copies.md), the first row was 0.15 and 0.36 s with PostgreSQL and 0.23 and 0.53 s with SQLite. The third was 0.13 and 0.23 s, and 0.14 and 0.25 s. 100,000 at once took 4.1 and 4.8 s.

With SQLite, at 10,000 answers a second, the storing thread computed or waited for a core in 62% of the samples, and was on disk in 15%. The 0.1 s that a post waits for its relay's next call is the largest single part of its time.

**A class** (an earlier `bench/control/poll.py`, with three relays of two threads). The students are on lossy and far links, and answer within 8 s of being shown the poll. In the second poll a relay is killed after 3 s, and control from 5 to 8 s.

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

**One machine does not hold 20,000.** At a4281070, on 32 idle vCPUs, such a run ended with 10 receipts. With 10,000 each answer counted once and 99% took 0.87 s, but 2 froze with the kills, and 9,925 in a last phase, while the swarms ran 44 s late. The script passed even so.
Neither run's logs were kept. A run of 20,000 on 26 busy cores, with each process sampled, showed a way down that fits both:

| s | students present | watching | a swarm's lateness in 5 s | its open files |
|---|---|---|---|---|
| 15 | 6,067 | 5,953 | up to 0.35 s | 340 |
| 20 | 7,375 | 6,095 | 3.4 to 4.1 s | up to 3,900 |
| 25 | 8,498 | 1,342 | 3.5 to 5.3 s | up to 9,000 |
| 40 | about 11,000 | about 900 | up to 7 s | 20,000, its limit |

A late swarm's students all take their relays for lost, and dial others, by WebSocket too. Those handshakes make the swarm later still, so it never recovers. At its limit of files it exits as soon as it needs a UDP socket, which leaves an idle machine and no receipts.
Seats and ports did not run out, and nobody was refused. A student cost about 0.9 ms a second at the relays and 1.1 in the swarms, so 20,000 need about 40 such cores.

**The question for more machines** was whether 20,000 hold the targets while the swarms keep up, and whether a class stops watching when a killed relay returns. `poll.py` now runs on many hosts, and fails on a freeze or on a swarm that is 100 ms late.
Each host had 8 vCPUs of an AMD EPYC, one relay, and the students whose home it is. One more had control, with SQLite, and the encoder. The picture was 320 by 180 at 15 frames a second, and 95% of the students were modelled.
The hosts lost up to 43% of their CPU to the hypervisor over a run, and 71% in a second. The worst had been left out beforehand. These are all the runs before [the last three](#20000-on-the-last-code).

| run | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| relays | 18 | 27 | 27 | 27 |
| what was new | | six quick sheets | and eight quick requests | the same |
| confirmed, in each poll | 20,000 | 20,000 | 20,000 | **19,059 and 18,754** |
| each of those counted exactly once | yes | yes | yes | yes |
| nothing fails: an answer's wait, half, 99%, last | 0.18, 0.89, 2.84 s | 0.19, 0.88, 4.54 s | 0.19, 0.90, 2.77 s | 0.19, **3.66**, 9.24 s |
| 99% of the 1,000 in real time | 0.92 s | 0.93 s | 0.90 s | 0.90 s |
| with the kills | 0.31, 4.49, 9.84 s | 0.63, 4.51, 9.85 s | 0.38, 4.64, 9.91 s | 0.27, 4.45, 13.48 s |
| the last is shown each poll after | 5.1 and 3.4 s | 7.1 and 10.6 s | 1.6 and 1.7 s | 19.5 and 3.1 s |
| answered after 10 s | 0 and **4** | **4** and **5** | none | **318,** and some never |
| the last receipt, from the opening | 11.2 and 15.3 s | 13.0 and 14.8 s | 11.1 and 16.0 s | 21.3 and 18.5 s |
| froze: joins, calm, poll, poll and kills, kills | 0, 0, 0, **1,383, 766** | none | **46,** 0, 0, **1,** 0 | **1,292, 726, 427, 459,** 0 |
| swarms over 100 ms late; the worst | 4; 1,364 ms | 2; 118 ms | 2; 263 ms | 4; one died |

**No run passed the script whole.** Run 2 had no freeze, and run 3 met every time and count.

- All who froze ran on a host whose swarm was late, but for 9 in run 4. In run 1 those were two hosts, from 20 s after the kill, as they lost 50% to 66% of their CPU. In runs 3 and 4 it was the host with the most students, which lost 27% and 29% over the run.
- The one freeze in run 3's second poll was on that host, 8 s after the relay's kill and 3 s after control's return. The 9 were on the host of the killed relay, 2 s after the kill, as the late swarm died. Neither is traced further.
- Run 4 shows the way down with 1,496 students. Their swarm was late from 26 s, never recovered, and exited at 105 s with "Too many open files".
- A relay's return moves nobody. In run 1 it had no viewer and one handshake 10 s later.
- With the kills, an answer waits for control, which is down for 3 s and then looks for copies for 1 s.

**The rig made it worse.** It set the swarms' threads itself, which gave each 500 to 1,000 modelled students in place of the usual 250. That holds for the earlier runs on one machine and for the largest host of runs 2 to 4, and is gone since. These ran on 26 cores beside other work, with five relays, so a kill moves a fifth of the class:

| `poll.py here` | 10,000, few threads | 10,000 | 5,000 |
|---|---|---|---|
| confirmed, and counted once | 6,881 and 5,668 | all | all |
| nothing fails: 99% wait, of all and of those in real time | 11.75 and 1.00 s | 0.90 and 0.90 s | 0.87 and 0.96 s |
| froze: joins, calm, poll, poll and kills, kills | most, from the joins on | 0, 0, 0, **9,957, 852** | 0, 0, 0, **1,** 0 |
| the latest swarm | two died | 1,493 ms | 257 ms |

In the first, the students in real time had threads of their own and got their receipts in time, which clears the relays. In the second the kill filled the cores: the swarms went from 9 cores to 14 and ran late, and a relay's threads were busy all the time. The class came back by itself after 30 s.
Whether relays with cores of their own ride out the loss of a fifth of such a fleet is not shown. On real hosts a kill moved about one student in 16 or in 25.

### 20,000 on the last code

**The question for more machines** is whether 20,000 hold the targets once the swarms have their threads and each host has room to lose half its CPU. This was fixed before the first run: the programs of 6ba4ca33, `poll.py` as it is, seeds 101 to 103, and 48 relays and one host for control, of 8 vCPUs each, with none left out.
No host may pass 60,000 packets or 250 Mbit a second, in and out together. All three runs are reported.

**Every count and time held in all three. "Nobody freezes" held in none,** and so none passed the script. The picture, the 95% modelled students and SQLite were as above. The hosts were virtual AMD EPYCs, whose speeds vary, and whose traffic goes through tunnels on their own cores.

| seed | 101 | 102 | 103 |
|---|---|---|---|
| confirmed and counted exactly once, in each poll | 20,000 | 20,000 | 20,000 |
| the last answer of each poll, from its opening | 9.44 and 9.73 s | 9.41 and 9.60 s | 9.19 and 9.34 s |
| nothing fails: an answer's wait, half, 99%, last | 0.20, 0.92, 6.87 s | 0.19, 0.89, 6.78 s | 0.18, 0.90, 9.88 s |
| 99% of the 1,000 in real time | 0.95 s | 0.94 s | 0.95 s |
| with the kills | 0.43, 4.73, 13.32 s | 0.75, 4.85, 13.50 s | 0.50, 4.74, 9.93 s |
| the last receipt, from the opening | 13.1 and 20.2 s | 11.6 and 19.0 s | 16.4 and 16.7 s |
| froze: joins, calm, poll, poll and kills, kills | 0, 0, 0, **4,** 0 | 0, 0, 0, **82, 15** | 0, 0, 0, **2, 21** |
| watching at the end of each phase | all | all | all |
| swarms over 100 ms late; the worst | **4;** 208 ms | **13;** 290 ms | **8;** 194 ms |
| CPU lost to the hypervisor: the median host, the worst | 11%, 44% | 18%, 47% | 16%, 47% |
| the most at any host in a second: packets, Mbit, cores | 38,000, 107, 3.0 | 47,000, 129, 3.1 | 39,000, 96, 2.9 |

These are all the freezes. The poll opens at 100 s. A relay is killed at 103 and 138 s, and control is down from 105 to 108 s and from 140 to 143 s. From 135 s there is no poll.

| seed | the swarm's relay | froze | at | its host's CPU lost, in the worst second of the two or so around each | its swarm's worst lateness |
|---|---|---|---|---|---|
| 101 | 2 | 4 | 100.8 s | 68% | 208 ms |
| 102 | 26 | 1 | 101.4 s | 69% | 190 ms |
| 102 | 8 | 4 | 109.5 and 117.3 s | 67% and 60% | 282 ms |
| 102 | 9 | 77 | 119 to 122 s | 60% to 62% | 290 ms |
| 102 | 30 | 15 | 150.3 s | 76% | 188 ms |
| 103 | 25 | 22, one of them twice | 134.7 to 165 s | 54% to 63% | 168 ms |

- **Each freeze was on a starved host,** whose swarm said that it ran late in those 5 s. All who froze were modelled. The 119 swarms that stayed within 100 ms had no freeze. A host's relay starves with its swarm, so the records do not say which of the two made the gap.
- **It happens with no poll too,** in two runs of three. Five froze before any kill, as the second poll was shown. Nobody froze in the 6 s after a relay's kill, or on a killed relay's host.
- **Not explained:** all freezes fell after 100 s, though the hosts lost about as much CPU from 60 to 100 s, and used at most 9% less. Two of the times are 1.5 s after control's return. So it is not shown that the poll and the kills add nothing on a starved host.
- **Spare cores did not keep the swarms on time,** which was the wrong guess. A host used about 1.7 of its 8, but around each freeze one vCPU was withheld for 180 to 240 ms of a quarter second, and a thread on it waits however idle the others are. They did end the collapses: every late swarm recovered.
- The script gives each of 48 relays 851 seats, and the largest home has about 940 students. That relay was all but full, and redirected 37 to 58 times. Nobody was refused.

What is left to show needs hosts that keep their CPU.

## What went wrong

- **PostgreSQL first took 17 s for 100,000 answers.** The guesses were the disk and the copy, since the two databases' lines had been read the wrong way round. A profile of the server showed an index scan: for a repeated vote the stored choice was looked up by `student IN (…)`,
  and with no statistics yet the planner read all the poll's votes for each 32. A correlated subquery always uses the whole key. That alone gave 3.7 s, and took 99% of the paced load from 9.9 s to 0.27.
- **A call was first bounded by its bytes.** A question costs three statements, so 4,000 would hold PostgreSQL for about as long as a relay waits. Calls and transactions are now bounded by cost.
- **A plain queue at control would serve every call just as its caller gives up.** A call that has waited 1.5 s is turned away. With 100,000 at once, 14 of 57 were.
- **A few students were shown a poll 3 to 10 s late.** The first guess was lost sheets, and sending six in the first second in place of three gained nothing that run 2 could show. The times gave it away: 3.0, 4.8, 7.1 and 10.5 s are the repeats of a request for the poll's texts, which backed off like a post.
  Eight tries 0.2 s apart brought the last to 1.7 s. The six sheets were kept, since by the links' loss two students in 20,000 miss three in a row; they were not measured alone after that.
- **Relays said that their queue of TCP connections overflowed,** while the kernel counted no overflow. A listener's drops include stray resets, such as those of abandoned WebSockets. Drops now count only beside a queue that is half full.
- **Names were first hidden by today's setting,** so turning attendance on named earlier answers.

## Limits

- A student whose serving relay is of 0.7.0, or cannot reach control, is shown no new sheet, and their posts stay pending until that changes. Their spares are not asked. Both mixes with 0.7.0 were run: its relay keeps the viewer, and its control refuses the call until it is upgraded.
- Control of 0.7.0 opens the catalogue, and never deletes the forum's rows.
- A shared link counts browsers by their own word. Whoever has one can vote many times, or fill a lecture's 20,000 questions.
