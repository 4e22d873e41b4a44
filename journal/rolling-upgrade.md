# Upgrading under live lectures

Every release up to 0.5.0 changed the protocol, so all servers were restarted together between lectures. A campus has no such moment. Tagged fields were meant to end that, but only unit tests had mixed two layouts.

## Getting a second build

| option | why not, or its cost |
|---|---|
| A switch in the programs that adds a field | It ships test code, and tests the switch more than the reader. |
| The last release | 0.5.0 is before the break. From 0.7.0 on this would be a fair second test. |
| A whole second build of a patched tree | About an hour of CPU in each run of CI. |
| **An overlay of one header** | `tests/browser/next_release.py` compiles only the files that read or write messages or name the version, and links them ahead of the real libraries. 38 files took 3.2 CPU-minutes with no cache. |

I first meant to patch five chosen messages. Patching `write()` itself is shorter, and gives the field to every message under 200 bytes that can have one, including those added later. Every object of a bulletin, a report and a duty gets one more key.
My first way to find the files, by strings in their objects, found 6 of 33, since the compiler had inlined the rest away. So the new build logs each type of message that it reads with the field and without it, and the test demands both.

## The steps

The design called for standbys first, and never two relays of one lecture at once. Neither needs an operator's thought:

- `status --wait` exits 0 only when every host is back and every live lecture has all its relays and a ready standby, by news that is newer than the command. So the order is free.
- An agent leaves its encoders running, and the next adopts them. A lecture keeps its version to its end, and there is no takeover.
- At first `status` took a lecture's own verdict. Then one absent presenter among 200 would have stopped every upgrade, so the servers' soundness is now judged apart.

## Measured

`web/tests/upgrade.test.js`, on loopback on a busy machine of 32 cores, with the test picture. Each class is six viewers on real QUIC, and the page is Chromium. These are the longest gaps of four runs, from the best run to the worst.

| fleet | page | classes |
|---|---|---|
| A campus: control, two agents, three relays. A second lecture starts halfway, with an encoder of each release and viewers of the new. | 50 to 67 ms | 39 to 64 ms |
| One lecture: two encoders and three relays | 41 to 92 ms | 42 to 49 ms |

With a bare byte in place of the tagged field, both cases fail at `status --wait`, which is where an operator would stop.

## What it does not cover

The ingest host's restart drops its presenters' calls, so the manual leaves it for a quiet hour. The page's own code is the same in both builds, so a new page that meets an old relay is tested only by the simulated viewers, which share its core.
