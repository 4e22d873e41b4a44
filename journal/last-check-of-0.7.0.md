# The last check of clients' records

An independent test ran commit 96905a2b as separate processes. Many fixes [came after](#what-came-after), and the check was [repeated on the release](#on-the-release).

**Method.** `tests/finds/almanac/run_set.py` records what students, captioners, presenters and operators send and get while hosts fail. It judges that by both lists of promises. Its ten runs were made once, and three of them again with `SEED=100`. On average at least 2.7 of 8 cores were idle in each, though other scripts ran beside them.

| run | faults | broken promises |
|---|---|---|
| `sync` | 26 of the database and hosts | L12: a takeover went back 8 pictures (almanac/09). C144: verger/04. |
| `async` | 27 of the database and disks | none |
| `restores` | 41 lost, restored and full disks, and kills | C149: verger/02 |
| `clocks` | 41 wrong clocks, kills and cuts | L12, C144: a takeover went back 4 pictures (almanac/09) |
| `disks` | 43 slow, hung and full disks | C126, C145: verger/03 |
| `lone` | 28, with a lone recorder | none |
| `power` | 24, with all hosts killed | none |
| `hall` | 13, mixed | none |
| `hall-lone` | 28, with a lone recorder | none |
| `twelve` | 15, by all twelve checks | none |
| `sync`, again | 28 | C121, C123: verger/05 |
| `disks`, again | 46 | C145: 22 s of pictures, probably verger/03 |
| `power`, again | 26 | L12: a picture of 2 s before was shown for 0.17 s; cause unknown |

**New bugs.** Each has a script that repeats it, and that passes without its trigger.

- verger/03: a pause while a lone recorder's disk is slow erases the pictures after it, and the recording is called `ready`. Release 0.6.0 does not.
- verger/05: retiring the leader's host soon after a pause loses a second at every recorder. Release 0.6.0 does not.
- verger/01, from reading: with control down, a dropout of 4 s as a split heals ends a lecture that runs over.
- verger/02 and 04 are minor: a good caption token gets 401, and a recording's last pictures repeat.

No confirmed booking, revocation, sign-in or attendance was lost beyond what the manual allows a restore. Nothing private was found in a recording, and no server crashed.

**The checker can fail.** Each record was spoilt in three ways, and each rule that had judged a case then failed: 69 to 73 on a campus, and 31 in a hall. The twelve checks failed once the notes of the faults were removed. Eight stricter rules were added and spoilt likewise, and found no further bug. A ninth, for the order of captions, was wrong.

**Not judged.** The runs judge parts of 103 of the 325 promises. They leave out browsers, WHIP, RTMPS, full fleets, scale, upgrades and real power cuts. Short gaps near a fault of the student's relay, or near two faults, are excused.

## What came after

verger/03 [was fixed](bugs/v06-verger-03-old-news-of-a-pause.md). A second tester then ran `disks`, `restores` and `lone` on that fix, with 138 faults. They broke promises by verger/02 and almanac/09, and by one gap of 0.59 s on busy cores. That tester also found a hole in the fix.

A third made 18 runs with 481 faults on c6d16b44 (`tests/finds/usher/`). Its finds, and those of the tests beside it, led to the last fixes.

At 96905a2b, a running campus and a hall were upgraded from 0.6.0's packages by `tests/finds/mason/upgrade.py`, and all 137 of its checks held.

Of the 106 scripts that showed the bugs of 0.6.0, 102 were right at 96905a2b, on shared cores.

| script | result |
|---|---|
| connectors/11 | Wrong, and [right since](bugs/v06-connectors-11-page-that-wakes.md). |
| core/03 | No verdict. It was then wrong in 2 of 3 runs, and [is partly fixed](bugs/v06-core-03-sleeping-threads.md). |
| core/02 | No verdict in four runs. Its rig refuses a trial that ran late. In the one whose report we read, all twelve checks held. |
| recording/06 | It cannot run, since the caption that it waits for is now refused. |

`tools/campus_check` ran on idle cores at 8ee66ecf, with 36 faults. It failed `recovery.key_caused` and `join.late`, as in [the run that was traced](campus-check.md#a-run-of-070).

## On the release

The same ten runs were made on f70a556b, whose programs are the release's, with `SEED=900`. They had 286 faults, and other tests shared their cores. Six held. We matched the others to known bugs by their symptoms, and traced none.

| run | what broke | probably |
|---|---|---|
| `restores` | A recording lost its first 13 s, and was called `ready`. | One recorder was down when it began, and the other's disk was emptied 12 s after that one's return. So there was no second copy yet. |
| `hall` | The next presenter was never shown. | `dead-backup` |
| `hall-lone` | A takeover went back 30 pictures. | `takeover-repeats-pictures`, but that was known only up to 7 |
| `disks` | A recording went back 4 pictures. | `takeover-repeats-pictures` |

The cost of a viewer on `scenarios/lecture.json` was 1364, 1091 and 1054 µs a second at 165fb235, and 1614, 1364 and 1085 for 0.6.0, in turn on one host. That host was short of cores until the last pair, which alone compares fairly. All twelve checks held, but for 64 late joins in the first run of 0.6.0.
