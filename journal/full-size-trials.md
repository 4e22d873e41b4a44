# The campus and the town hall on one machine

**The question.** Do `dense-campus.json`, `town-hall.json` and `three-hosts.json` hold in `trial` on 32 cores that do nothing else, and if not, which process runs out of what?
And where does a relay of `lecture.json` spend its time on such a machine, where it costs twice what a full one does? No smaller machine can run them.

## Runs

All are on VMs with 32 vCPUs of AMD EPYC. Where the hypervisor took much, they show only the test's own faults.

| build | machine | scenario | what happened |
|---|---|---|---|
| db719fec, no profile | 25% to 66% stolen | `lecture` | Five checks failed, and the swarm was up to 570 ms late. |
| | | `town-hall` | The machine was full at 10,000 viewers. Those that searched then used up the swarm's 20,000 files, at 34 s. |
| | | `dense-campus` | It did not start. That host gives out ports from 16384, and one of the trial's was taken. Its ports now lie below that. |
| a3f3ef17 and riding sound | about 60% stolen | `three-hosts` | Stopped after 30 s, with 1,755 refused. |
| 993075aa | idle, Zen 3 | `three-hosts` | 133 were refused for 16 s after the relay's death, so checks 7 and 12 failed, and check 4 once. The four threads that were left were 74% to 99% busy. |
| | | `dense-campus` | Eight checks failed. At most 6,801 watched, and 9,028 were refused at some time. |
| | | `door.py --threads 4 --max-mbps 1.6` | 3,665 of 4,000 were admitted, and 534 refused at some time. Pages took 0.46 s at most. The watchers had 8 freezes, and a worst gap of 261 ms. |
| with the cures below | 16% to 36% stolen | `dense-campus` | Stopped after 40 s. At most 1,076 watched, and the first threads were full again, now with refused viewers asking. The encoders took over 5 cores. A relay had 0.6 GB. |
| 996fc1ee | idle | `dense-campus`, seed 9301 | **Eight checks failed.** At most 8,101 watched. Of 12,000, 10,198 were admitted and 8,209 refused at some time. There were 126,669 freezes, and a viewer-second took 1.61 ms. |
| | | `three-hosts`, seed 9302 | **All twelve checks held,** in this one run. None of 3,000 was refused. There were 5 freezes, a worst raw gap of 303 ms and a lowest frame rate of 28.6. A viewer-second took 0.95 ms. The threads were 21% to 33% busy at 25 s, and the four that had the class 70% to 78% at 52 s. |
| | | `thread_scaling.py 1 8 --seed 9303` | One thread took 0.158 cores for 200 viewers. Eight took 1.477 for 1,600, each 0.161 to 0.211. Scaled to a full busiest thread that is 1,282 and 7,568 viewers, or 5.9 times. Both held all checks, with no freeze. |
| 6ba4ca33 | 27% stolen | `dense-campus`, seed 9601 | **It did not finish.** The swarm ran late from 15 s, by up to 3.6 s, and refusals had begun by 20 s. At most 3,980 watched. It used up its 20,000 files at 60 s. |
| | 30% stolen | `town-hall`, seed 9602 | **Nor did this.** The swarm was 2.9 s late with 6,289 present, and out of files at 22 s. |

A scenario's run is `holdfast trial scenarios/NAME.json --seed=N`. At 996fc1ee a thread's load is its CPU time in `/proc` over 3 s.

## The last runs of 0.8.0

These are all of 6ba4ca33, on VMs of 32 vCPUs of AMD EPYC that did nothing else. A star marks a run on the second of two VMs. Two more, of seeds 9663 and 9673, shared a loss of 741 s of CPU to the hypervisor, and both collapsed.

| `trial` | seed | checks that fail | refused | freezes | worst raw gap, ms | over 250 ms | lowest frame rate |
|---|---|---|---|---|---|---|---|
| `dense-lecture` | 9661 | none | 0 | 0 | 170 | 0 | 29.9 |
| | 9662, and again* | **no verdict** | | | | | |
| | 9663* | none | 0 | 1 | 156 | 0 | 29.8 |
| `three-hosts` | 9671 | none | 0 | 1 | 326 | 0.1% | 29.0 |
| | 9672 | **12** | 0 | 2 | 1,203 | 0.4% | 28.5 |
| | 9672* | **7, 12** | 80 | 86 | 15,886 | 4.1% | 28.9 |
| | 9673* | **7, 12** | 58 | 63 | 15,112 | 4.4% | 28.4 |

- **`dense-lecture` holds on two seeds of three,** with a `picture_share` of 0.68. On seed 9662 the swarm ran out of open files at 89 s, five seconds after the second relay's loss, with all 3,000 watching at 85 s. The first such run ended as early, but its output was not kept.
  We did not find why that seed needs so many sockets. A relay's loss may set off too many dials.
- **`three-hosts` holds in one run of four.** The longest gaps are the killed relay's viewers', who had no picture until some seconds after its return. The likely limit is the CPU of the four threads that are left, [as before](#runs). The relays' logs were not kept.

In `sim`, `dense-lecture`, `dense-gigabit` and `ten-at-once` held all checks on seeds 9681 to 9685, with no freeze and 29.6 frames a second or more. Their `picture_share` was 0.68 to 0.69, 0.22 and 0.23, and their delay p99 at most 543, 660 and 580 ms.

| one run of `bench/relay/` | result | aim |
|---|---|---|
| `thread_scaling.py 1 8` | 0.118 cores for 200 viewers, and 1.081 for 1,600. Scaled to a full busiest thread, eight carry 6.1 times as many. | 7 |
| `relay_cost.py --dense dense-gigabit --viewers 1700 --join-seconds 20 --seconds 50` | One thread carried all at 0.66 cores with no freeze, and offered 1,798 seats. But it refused 131 at first. | 1,700 seats; 2,400 carried, which was not run |
| `door.py --threads 4 --max-mbps 1.6` | 3,594 of 4,000 were admitted, and 827 refused at some time. Pages took 0.40 s at most. The watchers had **294 freezes,** where an earlier run had 8, and a worst gap of 432 ms. Not traced. | 1,000 joins a second, with no freeze |

## The campus fills the first thread

At 20 s, with 5,400 viewers, each relay's first thread was 99% busy and its five others about 45%, while the machine was 15% idle. Refusals had begun at 15 s. There were three causes.

- **The gauge took 100 trunks for a slow host.** It knew only the costs of viewers. The other threads start from its figure, so all of them gave too few seats.
- **The first thread still took viewers,** so every frame of every lecture waited behind them.
- **Each lecture had a section on each thread.** That is 500 copies of a stream and some 45,000 letters a second. A relay had 2.3 GB.

The gauge now counts the trunks, and keeps twice their time free. On a relay of one thread it keeps it once, since twice cost [a campus a fifth of its seats](lecture-on-real-hosts.md). From ten lectures on, a class of under 150 tabs stays with one worker. The price is that five in six of such a class's packets are passed on between threads, and wait for one more round.

**With the cures the first thread has room, but the campus still fails on one machine.** This is the run at 996fc1ee:

| from, s | watching, at the nearest count | first threads, % busy | the five workers of each, % | machine idle, % |
|---|---|---|---|---|
| 20 | 4,919 | 60 to 77 | 27 to 48 | 19 |
| 32 | 4,408 | 50 to 76 | 28 to 58 | 13 |
| 46 | 3,077 | 52 to 62 | 42 to 48 | 6 |
| 100 | 8,101 | 45 to 68 | 41 to 48 | 15 |

Nobody was refused up to 20 s. At 24.7 s the swarm was 846 ms late, and at 25 s only 1,159 watched. The class never came back whole, and 2,839 watched at the end.
The swarm took up to 14.6 cores, and its sockets overflowed and lost 19,794 batches that no link did. So this run cannot part the relays' faults from the swarm's. The next needs a larger `net.core.rmem_max`, or [the viewers on other hosts](lecture-on-real-hosts.md).

Twelve of the campus's lectures, with 377 viewers on the same relays, held all twelve checks.

With 16 lectures on an overloaded machine, the first thread spent 29% on reading other servers, 25% on sending to them, 9% on letters and 6% on receipts. What is left is to spread the trunks over threads.

## The town hall does not fit

A simulated viewer of its stream takes about 1.2 ms a second, so 20,000 need 24 cores before the relays have any. That profile is flat too: the viewer's own logic has 27%, sending its 50 packets 18%, the model of its link about 10%,
the 5% in real time 13%, and reading 8%. ACKs that rode on confirmations would save a tenth, but would make the relay look cheaper than browsers do.

One relay with 20,000 TCP connections cannot be shown on these machines, whose hard limit is 20,000 files.
