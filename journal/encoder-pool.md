# The encoder pool

## The problem

Each stream had two encoders that an operator started and kept running. A campus has hundreds of courses, and few are on at once. A lost standby stayed lost until a person came.

## How an encoder outlives its agent

| option | verdict |
|---|---|
| The agent hands its lectures to other hosts before it stops. | Not built. A crash hands nothing over, and it needs the control service. |
| Each encoder is a transient systemd unit. | Not built. The demo and the tests have no systemd, so there would be two ways. |
| Files: one with the plan, and a locked one with the process id. | Not built. Both sides would poll, and a full disk would stop a plan from arriving. |
| **The encoder's standard input is a Unix socket that listens.** | The agent binds it before the process exists, so the next agent cannot miss one. The end of a connection is the encoder's death. The secrets go down it, so the encoder reads no file, and a typing error in the config stops no lecture from starting. |

A lecture is placed when it opens, and its agents decide when to start it. So it starts with the control service down. To start it for an early presenter we first meant the ingest host to tell the control service, and that the agent.
But the ingest host is dialling the encoder's port anyway. The agent holds that port, and any packet starts the encoder. A stranger who can reach it gains a start that is at most ten minutes early. In one run the first key came 3.2 s after such a presenter's program was started.

A missing file fails on every host. Had failures counted against the host, one bad booking would have taken the whole pool out of service. So only a process that cannot be started at all does that, and a failing lecture moves ever more seldom.

## Placement

A leader of light 1440p content took 0.9 cores and a standby 0.3, so they are booked as three shares and one.

Our first count of how many lectures fit ran the placement on an empty pool until the reserve broke. It was as brittle as the greedy rule: three hosts of 8 leaders came to 8 lectures, where 12 fit, and a change to a tie-break moved it. It is now a formula.
`KeepsItsPromisesAsLecturesComeAndGoOnUnevenHosts` holds the placement to it on 100 random pools, full and with churn.

We also guessed that every lecture of a full pool would get a new standby after a loss. With hosts of 16, 16 and 4, all the leaders end up on one host, and the room that is left is on that host too. So only the leaders are promised.

Lectures open 15 minutes early, while the last hour's are still on. Counting all that are open would halve the pool, so each host's ledger goes by the booked hours.

## A drain was worse than a crash

On real processes, killing a leader's host left a worst gap of 51 ms, as in a quiet run. Draining one stopped the picture, although the simulated tests of a move had shown no freeze.

We first suspected the election's tie-break. A trace showed that both candidates heard no relay at all for a while. During a move a relay has four links upward and two slots' news, which is more than its 90 paced messages a second.
It served the links in a fixed order, and the replaced encoder's came first.

| the worst gap of each of 16 drains, on loopback at 320x180, all five side by side | median | worst |
|---|---|---|
| before | 340 ms | 439 ms |
| only: during a move, the link that has waited longest goes first | 46 ms | 78 ms |
| only: a successor takes the slot once its relays' votes count, 0.3 s after they attach | 277 ms | 446 ms |
| only: old news is repeated every second, and not five times a second for ever | 271 ms | 458 ms |
| all three | 41 ms | 51 ms |

So the order is the cure. We kept the other two on reasoning alone: a successor that cannot yet be elected is no use where there is no standby, and a pooled lecture's slots stay moved for the rest of its hour.

## Other faults

These are single runs on the same rig.

| fault | worst gap |
|---|---|
| none | 52 ms |
| The leader is stopped with SIGSTOP. It is killed after 20 s, and is a ready standby 2 s later. | 75 ms |
| The leader's whole host is paused, is replaced after 6 s, and then wakes. | 88 ms |
| The leader's agent is killed and stays away, so its living encoder is replaced. | 69 ms |
| Both hosts are killed. The control service waits 5 s before it takes a host for lost. | 6.7 s |

They showed two false reports. A hung leader was listed as leading beside its successor, and `host retire` called a host free while its encoder still led.
