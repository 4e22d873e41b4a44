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

`thread_scaling.py` had given no result because it lacked an option of the script that it builds on. That is mended, but it has not been run since.

## The campus fills the first thread

At 20 s, with 5,400 viewers, each relay's first thread was 99% busy and its five others about 45%, while the machine was 15% idle. Refusals had begun at 15 s. There were three causes.

- **The gauge took 100 trunks for a slow host.** It knew only the costs of viewers. The other threads start from its figure, so all of them gave too few seats.
- **The first thread still took viewers,** so every frame of every lecture waited behind them.
- **Each lecture had a section on each thread.** That is 500 copies of a stream and some 45,000 letters a second. A relay had 2.3 GB.

The gauge now counts the trunks, and keeps twice their time free. From ten lectures on, a class of under 150 tabs stays with one worker. The price is that five in six of such a class's packets are passed on between threads, and wait for one more round.

**Neither cure has been seen to help at full size,** since no idle machine was left. Twelve of the campus's lectures, with 377 viewers on the same relays, held all twelve checks.

With 16 lectures on an overloaded machine, the first thread spent 29% on reading other servers, 25% on sending to them, 9% on letters and 6% on receipts. What is left is to spread the trunks over threads.

## The town hall does not fit

A simulated viewer of its stream takes about 1.2 ms a second, so 20,000 need 24 cores before the relays have any. That profile is flat too: the viewer's own logic has 27%, sending its 50 packets 18%, the model of its link about 10%,
the 5% in real time 13%, and reading 8%. ACKs that rode on confirmations would save a tenth, but would make the relay look cheaper than browsers do.

One relay with 20,000 TCP connections cannot be shown on these machines, whose hard limit is 20,000 files.
