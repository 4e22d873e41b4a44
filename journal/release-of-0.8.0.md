# Checking the release of 0.8.0

**Problem.** CI runs on a machine that has much installed already, from the checkout, and its test of upgrades has only one release's programs. So nothing showed that the README works on a new machine, or that a real 0.7.0 campus survives the packages' upgrade.
All of this ran on one machine of 32 cores at a load of 50 to 400, so its times say little.

## A fresh Debian

`debootstrap --variant=minbase` made a Debian 12 with security updates. The README's commands ran in it as root, on 4c717896, with `JOBS=12`. A `policy-rc.d` kept Debian from starting services.

| command | result |
|---|---|
| `./run.sh` | It installed, fetched and built all, and printed its links. |
| `./run.sh trial scenarios/lecture-small.json` | All twelve checks held, with a worst gap of 122 ms. |
| `./test.sh` | It was stopped after 29 minutes, when the machine was needed. Of 4,124 tests 2,708 had passed, and two had failed. |

Another 851 then passed when their programs were run directly. The 563 that did not run are simulations. Every test of browsers and of operations ran, so no package is missing, and none failed by chance.

**What it found.** `browser.speech`, and the tests with a mock platform, [chained a call that Debian's Node.js 18 lacks](bugs/tests-fail-on-debians-node.md), for the second time. The two calls now stand in one helper, and the linter refuses a copy. The tests then passed there.
GCC 12 prints 17 warnings in the first build, from inside its own library. They are left.

**A wrong guess.** The cold build was starved, so it was begun again with ccache added, and the machine's cache. Of its first 228 files one was a hit, presumably since the fresh system's headers are newer.

## The packages and the manual

Each package was installed in a second minimal Debian, one in the other's place. There `demo` ran as `nobody`, and `sim` played a packaged scenario.
A campus of eight hosts, made of namespaces as in `operations.manual`, then followed the manual: rooms, a CSV file, a calendar, links, revoking, the API by curl, cuts, exports, retiring each kind of host, the loss of control's disk, and the move to PostgreSQL. No real systemd ran the units.

| what did not work | cure |
|---|---|
| `status --wait` passed before a host that had just been started had reported. The manual's next line, `doctor`, then failed. | The wait gives the file's hosts 5 s to report. To call such a campus unwell would have broken scripts whose file has a stale section. |
| The four examples of links named no stream, and were refused on a campus. | They name one. |

100 variants of a config file, a timetable and a calendar, as people and spreadsheets save them, gave no misreading. 20 were refused.

## The upgrade

That campus began with 0.7.0's packages and its `init`. It had one finished recording, and two lectures that were being recorded: one from the presenter's page, with two students in Chromium and a caption each second, and one from FFmpeg.
The new packages were installed on all hosts, and the manual's loop restarted them.

| | 4c717896 | f4ad5181, whose source is the release's |
|---|---|---|
| the loop, for eight hosts | 38 s | 15 s |
| pages that reloaded, or had an error | 0 | 0 |
| the students' worst gap in the loop; before it | 0.23; 0.33 s | 0.07; 0.10 s |
| captions that were shown, in the transcript, and in both exports | 340 of 340 | 146 of 146 |
| frames that a student saw, and that are in both archives | not counted | 5,179 of 5,179 |
| screens that a student saw in the loop, and that are in the export | 687 of 693 | 449 of 449 |

The first run's export also lacked 33 of 6,977 screens from before the upgrade. Those that were looked at had come late, so the export's steady 30 frames a second probably dropped them. That is not proved.
Going back to 0.7.0 was tried only for control and the ingest, which opened 0.8.0's catalogue. Rooms and their keys were still there after the next upgrade.

Afterwards the keys, bookings and revocations were as before, and 0.7.0's recordings could be cut, hidden and exported. The restart of the one ingest host, which came last, broke the source for about a second, as the manual says.
