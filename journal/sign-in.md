# Sign-in by LTI, and attendance

## The problem

A learning platform's form post got status 405, so an institution had to write signing code of its own. Nothing said who had watched.
The options below were weighed, and only the chosen ones were built. [Sign-in](../docs/sign-in.md#figures) has the figures.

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
