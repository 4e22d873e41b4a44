# The transcript

**The problem.** A student who was cut off for over 5 minutes never got the captions of that time, although the captioner had been told that they were safe.
Keeping captions longer [had been tried and undone](bugs/k07-captions-lost-or-out-of-order.md): rows are read in turn, so an hour's backlog kept live lines out of sight for 462 s.

**What was chosen.** A second copy of every line, the transcript, which travels apart from the live log and is shown in a panel of its own. One class, `Transcript`, is the copy at encoders, relays and viewers.
Each tells its receivers a count and a sum of ids once a second, so in a healthy fleet nothing is sent twice. A viewer fetches only while its panel is open.

| option | why not |
|---|---|
| One long log, of which the page shows only the end | A restarted relay reads a log with no gap. By its limits, 2,000 lines would hold up the live ones for 9 s, and every joiner would fetch about 150 kB. Reasoned. |
| `GET /transcript` | It needs its own check of tickets, a copy for the HTTP thread, and a choice of relay. The viewer's connection has all three. Not built. |
| No copying between servers, and the page joins what several relays have | A rolling restart would empty every relay. Not built. |
| A file on each relay | A relay that was down still needs the copying. It would cover a power cut, which belongs to a recording. Not built. |

**What failed.** A lone encoder that restarts has no source but its relays, which may send only small messages upward. At first a relay asked the encoder for its new lines before it offered its own, and spent
its allowance on that: after 4 minutes the encoder still lacked part of 151 lines. Now a relay that is ahead only offers. An allowance of four messages a second broke the captions' limit of 15 upward, so it is two.

**Cost.** One datagram of about 20 bytes a second to each viewer and child, from the first caption on. The test that demanded silence 5 minutes after the last line now demands exactly those summaries.

**Measured,** in `tests/core/captions` at 8% loss: a viewer that missed 1,200 lines has them all within 22 s of opening the panel, and is shown a live line meanwhile within 1 s.
