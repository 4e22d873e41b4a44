# How long the operator's commands take

These times are from before version 0.3.0. [The pages](fleet-page.md) has `/status` with 1,000 relays since then.

`bench/commands/command_times.py`, on 32 vCPUs of AMD EPYC at a load average near 28, all on loopback. Commands are the median
of 5 runs and requests of 51; `doctor`, `drain` and the ends ran once. No relay had viewers.

| | small | large | large, at first |
|---|---|---|---|
| relays in the file; relays running | 2; 2 | 1,000; 70 | |
| signing keys and platform keys; students | 1; 2 | 100; 30,000 | |
| `secret` | 84 ms | 75 ms | |
| `init` | 88 ms | 84 ms | |
| `ticket --for` every student | 81 ms | 245 ms | |
| `status` | 100 ms | 120 ms | |
| `doctor`, with every relay silent | 5.1 s | 10.5 s | **80 s** |
| `doctor`, with one relay answering for all on HTTPS | 140 ms | 9.1 s, and 9.6 s of CPU | **62 s, and 1,176 s of CPU** |
| `drain` | 478 ms | 314 ms | |
| a relay's start, to its ready line | 76 ms | 93 ms | |
| a relay's end on SIGTERM; the encoder's | 232 ms; 15 ms | 255 ms; 14 ms | |
| a reload | 1 ms | 18 ms | |
| the encoder's `/status`, `/metrics` and `/fleet.js` | under 0.2 ms | under 0.3 ms | |
| a relay's `/metrics` | 0.2 ms | 0.1 ms | |
| `/join` on a link | 0.1 ms | 0.1 ms | |
| `/join` on an RS256 token of the last key | 0.2 ms | 0.1 ms | **2.8 ms** |

Every command pays 50 to 80 ms to load some 230 shared libraries. A relay ends at its next housekeeping, within 250 ms. The encoder
names only the relays that it feeds itself, so its answers, and the fleet page's rows, grow far more slowly than the fleet.
The page's drawing in a browser was not timed.

## The gaps

**`doctor` parsed the system's CAs three times for each relay,** twice in libcurl and once in GnuTLS. That is about 60 ms alone, and
the total was several times the sum with 64 threads at it. Both now share one parsed copy. libcurl's own cache belongs to a handle,
so it could not serve many threads. Debian's libcurl also keeps `/etc/ssl/certs` beside a CA file that it is given, so `--ca-file`
had added to the system's CAs and not replaced them.

**It checked 64 relays at a time,** and a silent one takes 5 s. It now starts one each 5 ms, up to 1,024 at once or what the limit on
open files allows. The spacing keeps checks from timing one another out on a small host.

**A platform's token was tried against every key,** on the thread that serves viewers. Its `kid` now picks the key. A token that
names none still tries them all.

## Left alone

A reload checks the whole file on the relay's thread. At 1,000 relays that is about half a frame, once.

## The control service's figures

These are from one run on loopback, on a busy machine of 32 cores. `bench/control/timetable.py` has six relays, and its term has 200 lectures open.

| | 3 bookings | 20,000 in SQLite | 20,000 in PostgreSQL |
|---|---|---|---|
| `lecture add --csv` of them all | 0.05 s | 1.0 s | 0.5 s |
| `lecture list` | 0.03 s | 0.5 s | 0.4 s |
| `lecture add`, `lecture keys`, `ticket`, `host list` | under 0.05 s | under 0.05 s | under 0.05 s |
| `lecture end`, until no relay carries it | 2 s | 2 s | 2 s |
| a page of `GET /lectures` | 3 ms | 92 ms | 72 ms |
| `POST /lectures` | 14 ms | 14 ms | 24 ms |
| control's share of a core, at rest | 0.4% | 1.4% | 1.2% |

With 1,000 open lectures and 99,000 revocations a bulletin has 3.9 MB, and one change sends a host under 1 kB (`bench/control/rush.py`). The host still checks and stores the whole.

`bench/control/changes.py` opens 50 lectures of the test picture on five relays. All were live 1.8 s after they were booked. A dead relay's lectures had another after 5.6 s.
Five viewers saw no freeze through that.
