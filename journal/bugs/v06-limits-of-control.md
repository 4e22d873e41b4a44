# Limits of control that the manual admits

**Found by** a reading of the manual's promises. Each was weighed as a bug. None was changed.

| limit | why it stays |
|---|---|
| After a 503 a change may have been stored. | The answer to a commit can be lost. A repeat under the same key finds out. |
| Revocations and early ends wait while control or its database is down. | Only control signs, and a change that is not stored cannot be confirmed. Several control hosts on a pair of servers shorten that time. |
| A presenter's call dies with the only ingest host, which `init` puts on control's machine. | It would die with any other single machine. A second ingest host is the cure. |
| Bookings count on a host that is down until it is retired. | Nothing shows whether it will be back by a lecture's hour. Leaving it out would refuse a term's timetable during a repair. `status` names it. |
| With no room for a successor, a lecture has no standby. | The room would have to be taken from another lecture's leader. |
| A row that is taken out of a timetable stays booked, and other columns are passed over. | A file is not the whole timetable: departments send their own, with columns of their own, which the command lists. |
| Seats that were taken before a booking stay taken. | To free them would evict watchers, which a promise forbids. |
| `declare-dead` of a living encoder brings keys too close. | [No system can avoid it](k06-keys-after-a-false-death.md). |

A restore no longer brings a withdrawn key back, since the bulletin lists removed lectures. `KeptChanges.ARestoreBringsNoWithdrawnKeyBack` shows that.
