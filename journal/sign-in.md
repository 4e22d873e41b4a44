# Sign-in by LTI, and attendance

## The problem

A learning platform's form post got status 405, so an institution had to write signing code of its own. Nothing said who had watched.
The options below were weighed, and only the chosen ones were built. [Sign-in](#figures-of-a-rush) has the figures.

## Where a launch arrives

| option | verdict |
|---|---|
| A second, public listener on control. | It needs a name, a certificate and a failover of its own, and puts the signing key's host on the Internet. |
| Relays verify it. | Each would fetch the platform's keys, and could sign for any student. |
| Relays pass it to control. | Chosen. `fleet.url` is already public and redundant. A relay builds the request itself, so no path of the browser's reaches the admin API. |

## The state, with no ordinary cookie

The nonce is an HMAC of the state and of a cookie, so no host keeps anything between the login and the launch.

- `window.name` needs no storage, but whoever makes the frame sets it, so it would not stop a forged login.
- `lti.put_data` is Canvas's, and Moodle has none.
- A partitioned cookie comes back in both browsers with third-party cookies blocked.

The login first redirects to itself to see whether the cookie stays. A new window that is offered only after a failed launch would need the platform's hints twice, and a platform may take them only once.

Used nonces are in the database, so that two control hosts agree. One sync for each would allow about 70 launches a second at the 14 ms that a booking takes. All that wait now share one transaction, which gave 670 a second at one relay, and 160 while the machine was overloaded.

## Which stream a course opens

A custom parameter such as `stream=physics` needs no operator. But instructors set those, so any of them could present in any course. The same goes for the course's short name. So the operator links the platform's course id.

The ticket is for the stream until the end of its next lecture, and not for one lecture's id. So it survives a lecture that is booked again, and opens the recordings with no new claim.

## Attendance

It is off by default because it is personal data, and its one setting is how long it may be kept.

Counters of seconds would count two devices twice, and a repeated report again. Bits for each minute have neither fault, but would give a minute for a glance. Relays report *stays*, and control joins those that overlap.
A stay keeps its start as it grows, so a student is one row for each relay. A relay that dies takes up to 5 s with it, so breaks of up to 15 s are joined too, in place of a write to disk every second.

A spreadsheet does more than run formulas. It turns `007` into 7 and `MARCH1` into a date, and where it splits at semicolons it ignores quotes in mid-line. The first rule took any prefix of a month's name for one, and so marked `s1024`.
No real spreadsheet was tried.

## The teaching day

In seven runs on a machine whose load was two to three times its cores, a revoked student saw 0.4 to 1.0 s more, and was told after 1.9 to 2.4 s. Losing a host that the page sent to stopped the screen for 50 to 166 ms.
The test takes off whatever the other lecture's student lost at the same moment, which was 78 ms at most.

## Rules and limits

A launch is stored before it is answered. But if SQLite takes over 0.1 s, control answers first, and keeps it in `catalogue.sqlite-sign-ins` meanwhile. A power cut just then loses the name until the student's next launch.
Control fetches `keys_url` every 10 minutes, and when a token has a key that it does not know. It uses no proxy, and keeps the last keys while the platform does not answer.

| limit | |
|---|---|
| from the login to its launch | 10 minutes, in the same browser, and once |
| the platform's clock | a minute off |
| the posted form | 16 KiB, with 2,048 bytes of hints |
| a student's or a course's id | 255 bytes |
| a name or a title | cut to 200 bytes |
| the platform's keys | 64 KiB |
| sign-ins that wait at one relay | 4,096, for 10 s |

Only the operator links courses, so no instructor can reach another's stream from the platform's settings. The key that `lecture keys` prints names nobody, and ends only if the lecture is removed and booked again. Sign-ins give that one while the campus has a relay or an ingest host of 0.6.0.

Relays report attendance every 5 s, and as they stop, and keep their reports in `fleet.state_dir`. So a relay's crash costs nothing to a student who goes on watching, and about 5 s to one who had just left. A relay logs `attendance not taken` while control does not take them, and sets a file that it cannot read aside. If attendance is turned off, the rows that exist expire by the last setting.

## Figures of a rush

`bench/control/rush.py` signs 2,000 students in each second for 10 s, over plain HTTP on loopback. It has four relays, 300,000 bookings, and mocks of the platform and the agents. These are the worst of three runs on 16 cores of an AMD EPYC.

| | SQLite | PostgreSQL |
|---|---|---|
| from the login to the answer of `/join`: median and 99% | 0.07 and 0.14 s | 0.07 and 0.11 s |
| the slowest booking and attendance report meanwhile | 0.09 and 0.11 s | 0.09 and 0.07 s |
| control's CPU for a sign-in | 0.6 ms | 0.4 ms |
| with control down for 5 s: turned away, and the longest wait | none, 7.5 s | none, 7.6 s |

That outage needs three relays, since each holds 4,096. In one run of `bench/control/students.py` on a busy machine, `revoke` was in force within 1 s beside 99,000 others, and `attendance` of 3,000 students took 0.1 s.
