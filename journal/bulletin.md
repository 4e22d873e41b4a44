# How control reaches a campus

## The problem

[The first control service](timetable.md) only opened and ended lectures on encoders that already ran. Each stream was a section of every relay's file, so a new course took a restart of every relay.
Plans named no hosts, and their key followed from the fleet's secret, so any server could sign one. Every relay also held the key that signs students' links.

## One document, fetched

| option | verdict |
|---|---|
| A signed plan for each lecture and a signed index, passed on by UDP. | Not built. The index of 400 lectures is several datagrams, a host can hold an index whose plans it lacks, and the top of the hour is 200 syncs on each disk. |
| Each host is sent only its own lectures. | Not built. Any relay is a front door, so it needs all the others' anyway. |
| **One signed bulletin, fetched over HTTPS as the answer to a report.** | Chosen. There is one revision, one signature and one file. A lecture takes about 0.4 kB. Hosts open no port to control, and join by reporting. |

A change waits for the next report, up to 0.5 s. Holding the request open would save that, but the HTTP server looks at each waiting request every 10 ms, which is too much for 1,000 hosts.

The revision is a counter, and not a time. With a time, a control host on a restored database would at once outrank the hosts and end their lectures. With a counter it is behind, and they hand their bulletin back.

Servers' news of which lecture a lone stream has kept its message, but lost its signature and every field that names a host. The seal of the datagram already proved all that the signature did.

## Several control hosts

Each host reports to all of them, so the database holds no liveness. A bulletin is stored only over the revision that it was made from, which is all that safety needs. Two control hosts that hear
different relays would still undo each other's work for ever, so one holds back while it sees the other raise a counter. Bookings take a lock instead, since a file of 20,000 rows could lose every comparison to single bookings.
Twenty bookings sent at once to two hosts, with room for four, gave four.

`strace` showed SQLite's journal, file and folder synced before the answer. PostgreSQL kept a booking through an immediate shutdown. No power was really cut.

## Voters

Changing one voter at a time would never block keys, but is safe only if each encoder has left the set before last, and one that is cut off cannot say so. So the old set is retired first. That blocks keys for about 3 s.
A dead relay's viewers need keys just after its death, so its lectures get another relay after 5 s but new voters only after 30 s.

Two holes remain. If control stops in the second between the two steps, those lectures make no key until it is back. And a voter that is restored from an old disk votes in its old round until it reaches control.
Both were [closed later](changing-voters.md).

## Figures

They are in [another entry](command-times.md#the-control-services-figures). The slowest command is `lecture end`, at about 2 s, since relays show the last frames for 1 s. A relay now reports at once when it drops a lecture.
The first service posted a file's rows one by one, each with its own sync. At the 14 ms that one such call takes now, a term would have taken nearly five minutes. It is one request and one transaction.

Of 72 variants of a timetable file, as spreadsheets and people write them, none was misread. 18 were refused with the line or the cause. Two led to changes: `120.0` is now a class size, and a site that no relay has is refused, where `North` for `north` did nothing.

## What went wrong

- A pass from a course link opened the stream's next lecture. The rule that lets a waiting page follow a lecture whose id changes took every pass for a waiting one, since no last end was set.
- A relay named its reserves to every page. A page prefers a spare of another site, and a reserve's site is unknown to it, so by the code every lecture would have been on five relays. Naming them only at need failed in Chromium: a page that is told that the fleet is full dials nobody else, and waited for good. So the relays now call the reserves in, and viewers find them on the map.
- The first client used libcurl, and control was part of the relay's program. A relay then mapped 48 libraries, where the limit is 30. The client is now Beast, and control is part of `holdfast`.
- Five more viewers could not join after a change of voters, which looked like blocked keys. Two swarms had given their viewers the same ids. With that mended they were refused, and rightly: the class was full, and two of five relays were gone.
