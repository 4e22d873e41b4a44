# The campus at full size

Three things were open: one freeze of `campus.json` in `sim`, the freezes of `campus-small.json` in `trial`, and the collapse of 100 small lectures on real relays. Three changes were built, and none was taken.

## `campus.json` in `sim`

Each run is of seed 1. It takes 32 minutes of CPU and 18 GB, or 8.5 minutes on four free cores.

| build | checks | freezes | longest net gap | longest raw gap |
|---|---|---|---|---|
| f6109570, with the cap taken from the plan | all hold, and nobody is refused | 1 | 178 ms | 418 ms |
| 8f9d3cd9 | all hold | 0 | 169 ms | 434 ms |
| the same, with early pieces kept | check 12 fails once | 0 | 168 ms | 549 ms |

The second row is a moved seed and no cure. In a failover of this size a far viewer is near the limit.

The freeze was of a far viewer whose relay was killed. Its first spare sent it on, as it did 311 others. In the later pause another relay sent on 540.
The second spare's welcome came 45 ms late, so both its first copies were probably lost. A viewer ignores pieces until it is welcomed, and the whole first burst was sent again 180 ms later.

| option | result | why it was left |
|---|---|---|
| [Keep a relay's last seats for far viewers](campus-last-seats.patch), since near ones ask first and lose least by asking twice | 410 viewers on six relays of 107 seats, with one paused, on 60 seeds: 7 viewers had a raw gap over 150 ms against 11, but there was 1 freeze against none. | No clear gain. The freeze was of a near viewer on a weak link. |
| [Keep the pieces that overtake a welcome](campus-early-pieces.patch) | Its unit test saves a round trip. The whole campus had no freeze, but another far viewer had a gap of 550 ms in the pause, which was not traced. | One seed cannot tell that from chance. It needs many seeds of far viewers. |

## `campus-small.json` in `trial`

| cores, on a machine with other work | the swarm ran late for | result |
|---|---|---|
| 8 | 28 s | seven checks fail |
| 12, of which 4 were shared | 9 s | four checks fail |
| 20, while the machine's load rose past 100 | over 25 s | 484 viewers were refused |

These runs of f6109570 mostly measure the machine. The swarm alone takes 6 cores at 2,000 viewers, and the relays and encoders nearly 4 more on average. In the second run the worst gaps began at 106 s, just after the paused relay woke.
The freezes on an idle machine, 70 and 1 in two earlier runs, are still not traced.

The first run showed a fault of its own. While the machine was short of CPU, a relay logged a slow link of 724 Mbit/s and offered no seats. Newcomers were refused until 105 s, though the shortage had ended at 60 s.
The link's gauge excuses queues only if the relay's own thread is busy, and believes a full link for a minute. The first guess, that the CPU's gauge recovers slowly, had no evidence.

## A hundred small lectures

The guess was that the trunks fill the first thread. One trial of `lecture_cost.py`'s scenario with 100 lectures, on 20 cores at a load of 20 to 36, collapsed while each relay took 59% to 72% of a core.
The kernel had dropped 330,000 to 400,000 packets at each of three ports of the trial's own switch, whose queues were full. Three is the number of relays, and one thread of the switch carries all that is sent to a relay, sharing a lock with every sender.
So that run says little about the relays. The largest entries of their profile were the kernel's UDP path.

[A socket of each port for each thread of the switch](campus-switch-shards.patch) removes the lock and spreads the load. It compiles, but has not been run. Measure it before spreading the trunks.

## Commands and files

A term of 54,000 bookings with 900 lectures open, in SQLite, on six relays with no encoders. One run on four shared cores:

| | ms |
|---|---|
| `lecture add --csv`; the same file again | 1,436; 590 |
| `lecture list`; of one stream | 1,438; 301 |
| `doctor`; `status` | 582; 419 |
| `lecture keys`; `host list`; `ticket` | 199; 61; 30 |
| `GET /lectures`; `/status`; `/metrics`; `/hosts` | 133; 125; 13; 14 |

`/status` was then 2.8 MB.

A campus's config was saved in 24 other ways, and a timetable in 67, as editors and spreadsheets write them. None was misread.
