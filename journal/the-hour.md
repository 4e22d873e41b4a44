# 20,000 students at the hour, and a bulletin's changes

## The problem

With 300,000 bookings, 0.7.0 read the whole term for each sign-in. An index mended that, and left about 590 a second. Each of a relay's eight calls carried one step of one student. Each launch took seven statements, under the lock of every other change.
Every host also fetched the whole bulletin for each change.

## Sign-in

| option | verdict |
|---|---|
| More calls from each relay. | Not built. At 0.1 s for a launch, one relay needs 200. After an outage 40 relays would open them all at once, and push the hosts' reports off control's connections. |
| **All that wait go in one call.** | Chosen. Logins have a lane of their own, since they need no database. A launch that waits for the platform's keys is sent back, and goes alone. So do all, to a control host of 0.7.0. |
| Always answer from memory, and store behind. | Not built. Two hosts on PostgreSQL would each take a launch once. With SQLite every name would be open to a power cut, and not only those of a slow moment. |
| **Store a batch with a few statements, and answer early only when SQLite is slow.** | Chosen. PostgreSQL's sign-ins have a lock of their own. |
| Keep the timetable in memory for early answers. | Deleted. It read every coming booking after each change, and gave no answer meanwhile. Since the write-ahead log, a reader waits for no writer, so one query gives the courses and their next ends. |

An answer may now come before its name is stored at any busy moment. So `student`, `course list` and `revoke` wait up to 2 s for those that came before them.

`bench/control/rush.py` offers 2,000 a second at random moments, to uneven classes, beside a booking each second and the attendance of 20,000. It checks every ticket, name and second. One student in 100 is revoked, and one in 50 posts the launch again.

| | answered a second | turned away | wait: half, 90%, 99%, last, s | slowest booking, s |
|---|---|---|---|---|
| 0.7.0, SQLite, busy machine | 232 | 68% | | fails |
| 0.7.0, PostgreSQL, busy machine | 16 | 97% | | 1.3 |
| now, SQLite, busy machine | all | none | 0.13, 0.22, 0.32, 0.47 | 0.10 |
| now, PostgreSQL, busy machine | all | none | 0.06, 0.07, 0.08, 0.10 | 0.03 |
| now, SQLite, 16 idle cores, worst of three | all | none | 0.07, 0.10, 0.14, 0.20 | 0.09 |
| now, PostgreSQL, the same | all | none | 0.07, 0.08, 0.11, 0.20 | 0.09 |
| 7ead6cca, SQLite, 26 cores of a busy machine | all | none | 0.07, 0.09, 0.14, 0.16 | 0.10 |
| 7ead6cca, PostgreSQL, the same | all | none | 0.07, 0.09, 0.10, 0.14 | 0.07 |

With control down for 5 s, those two runs lost none of 40,000 sign-ins, and the last waited 7.0 s. The slowest report of attendance took 0.08 s, and a change sent 541 to 718 bytes.

The changes were measured only together. The busy runs had the lowest priority, at a load of over 50 on 32 cores.

**Where the time goes.** Control computes for 0.4 to 0.6 ms of a sign-in, and the relays for 1.4 ms. So 2,000 a second take about four cores, and the limit of one wait is about 2 ms and a sync.
The rest of the 70 ms is waiting, by reading: three times up to 10 ms for a call to leave, four polls of 10 ms by the HTTP servers, and up to 20 ms for the next commit. Those pauses make the batches.

**What went wrong.** The first early answers were only for first uses. A launch that was posted twice then waited for the database, and held up its whole batch. The test with two relays showed 503 for most of its 20 students. A second use is now refused as early.

## Bulletins

| option | verdict |
|---|---|
| Signed lists of changed lectures and revocations. | Not built. Each new field would need a rule, and a host could no longer store or hand back one text that control has signed. |
| Revocations in a document of their own. | Not built. 1,000 lectures still take 0.5 MB, and two documents can disagree. |
| **A zstd frame with the last text as its prefix.** | Chosen. The host comes to the very bytes that control signed, so its check, its disk and the handing back stay as they were. A wrong base fails the frame's checksum, and the host asks for the whole. |

With 1,000 lectures and 99,000 revocations, a revocation sent 551 bytes, a longer lecture 742 and an end 759. In 0.7.0 each sent 3.9 MB.

## Next

- A host still parses and stores 3.9 MB for each change, and control signs and stores it.
- Of two control hosts, one that is a moment behind answers 409, and is handed the whole bulletin. One that has skipped a revision sends the whole.
- With PostgreSQL a sign-in still needs a commit (`slow-sign-in`).
- Not measured: TLS to the students, a real platform, two control hosts in a rush, and the highest rate.
