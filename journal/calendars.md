# Timetables from iCalendar, and courses' own names

## The problem

A university's timetable is a calendar with repeats, exceptions and named zones, and its courses have names such as "PHYS 101". Holdfast took only a CSV row for each lecture, and names with no space.

## Names

| option | verdict |
|---|---|
| Any text as a stream. | Not built. The name is in links, metrics, SRT ids and datagrams of 32 bytes, and hosts of 0.7.0 must go on reading those. |
| A table from names to streams. | Not built. It would need a copy and a rule for merging, and a restore could give a course another stream. |
| **A fixed rule.** | Chosen. Spaces become dashes. If anything else is lost, a hash follows, so that "C++" and "C#" differ. |

Cutting a summary at its first colon was the first idea for an event's course. "Lecture: Law" and "Lecture: Botany" would then share a stream, and each class would see the other's. So only a course code cuts a summary.

## The reader

libical parses and runs the rules. It gets one component at a time, since it gives no line numbers and a feed that is cut short must be refused. Rules run on the wall clock, and each start is converted by itself.
A name of IANA's or of Windows' goes by the system's rules, because a file's copy ages. ICU, which libical needs anyway, maps the names of Windows.

The 107 test calendars of `python-recurring-ical-events` were read for a year each, and compared with release 2.0.1 of that library.

| files | outcome |
|---|---|
| 85 | The same starts and ends. Some have no timed event. In all files 3,691 lectures agreed. |
| 17 | Some events were refused with their cause: no length or over 24 hours, no summary, `RANGE=THISANDFUTURE`, or an unmatched `END`. |
| 3 | That release gives nothing for a period in `RDATE`, or for two rules. |
| 1 | The trial had forced UTC on it. |
| 1 | It describes a zone `Europe/lisbon` an hour from Lisbon's, and Holdfast follows the file. |

All 553 zones with a slash gave the same 360 daily starts as Python's `zoneinfo`. No account at Outlook or Google was tried.

## What a calendar removes

A CSV file removes nothing. A calendar must, or a moved lecture would be booked twice. So a table notes each booking's feed and UID.
A UID counts only together with its course, since two departments' files may both number their events from 1. A removal by a calendar is marked among the booking's orders, which copies and bulletins carry already. So the calendar can take it back, and cannot take back an operator's.

## What the independent tester found

| find | cause | now |
|---|---|---|
| "FALL 2027 Biology" and "FALL 2027 Law" shared a class. | Any capitals and a number passed for a code. | Terms, rooms and sections are no codes. Asking a colon of every code was tried, and took "GEO 101 Rocks" from its course. |
| A lecture that was ordered off the record was recorded after a move. | The order stayed with the old booking. | Orders move too. Which new date is the moved one is a guess where a repeat both moves and changes its length. |
| A refused change of room left the class with whoever came there. | Only calendars left rooms first, and an open lecture cannot. | Both kinds of file do, and an open lecture is booked anew. |
| A new control host kept cancelled lectures. | We had argued that the table of origins needs no copy. | It is copied. |

## Following a feed

| option | verdict |
|---|---|
| A timer runs the command. | It was the first way. Nobody saw it fail. |
| `lecture add --follow` stores the feed in the catalogue. | Not built. Its address is a password, and the catalogue is copied to every host. |
| **A list in control's own file.** | Chosen. The host that steers posts each feed to the API, as the command does, so every guard of a change holds. |

A text that has not changed is booked only once an hour, since a large one keeps other changes waiting. A failed fetch is tried again in 30 s. With several control hosts, only the one that steers shows the warning.

Of 67 variants of a CSV file with rooms and 12 of a calendar, as spreadsheets and editors save them, none was misread. 18 were refused with their cause.

## Next

- A feed's `ETag` could spare its download.
- `RANGE=THISANDFUTURE`, and a list of a term's holidays.

## What a moved lecture lost

A tester's calendar moved a lecture, or gave an open one another room, and both got a new id. The instructor's draft polls stayed under the old one. A later end was lost even with the same start:
the new booking was made with that end already, so ordering it again changed nothing and was not noted, and the next reading shortened it. The new booking now keeps the old one's orders, and its drafts are copied.
Drafts count when dates are paired, but unlike an order they do not keep a cancelled lecture.

The instructor's page lists a removed lecture once its start has passed, since it may have left a recording. A calendar's removal is dated, so a move no longer shows there. One that the operator removed beforehand still does, as cancelled.
